# A rack is withdrawn, and its packets fall through to the management network's default route.
fabric: frr
flags: [complete]
before: |
  on leaf-a ip route add default via 192.0.2.2
fault: |
  edit leaf-b.conf '/network 10.1.22.0/d'
  type_on leaf-b 'router bgp 64602' 'address-family ipv4 unicast' 'no network 10.1.22.0/24'
lost: all
causes:
  - 'leaf-b.conf removed network 10.1.22.0/24'
