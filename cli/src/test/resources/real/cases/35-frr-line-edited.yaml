# A network line is edited to another prefix.
fabric: frr
flags: [complete]
fault: |
  edit leaf-b.conf 's|network 10.1.22.0|network 10.1.23.0|'
  type_on leaf-b 'router bgp 64602' 'address-family ipv4 unicast' 'no network 10.1.22.0/24' 'network 10.1.23.0/24'
lost: all
causes:
  - 'removed network 10.1.22.0/24'
