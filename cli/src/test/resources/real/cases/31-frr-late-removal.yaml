# A network line is taken out of the file, and later off the router.
fabric: frr
flags: [complete]
fault: |
  edit leaf-b.conf '/network 10.1.22.0/d'
  sleep 3
  type_on leaf-b 'router bgp 64602' 'address-family ipv4 unicast' 'no network 10.1.22.0/24'
lost: all
causes:
  - 'leaf-b.conf removed network 10.1.22.0/24'
