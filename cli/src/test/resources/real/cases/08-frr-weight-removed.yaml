# A weight kept the packets off a spine that discards them.
fabric: frr
before: |
  edit leaf-a.conf '/route-map IN in/a\  neighbor 10.255.0.0 weight 100'
  append spine-y.conf 'ip route 10.1.22.0/24 blackhole'
fault: |
  edit leaf-a.conf '/weight 100/d'
  type_on leaf-a 'router bgp 64601' 'address-family ipv4 unicast' 'no neighbor 10.255.0.0 weight 100'
lost: some
causes:
  - 'spine-y.conf added ip route 10.1.22.0/24 blackhole'
  - 'leaf-a.conf removed neighbor 10.255.0.0 weight'
