# An unrelated line takes the number of a removed one.
fabric: frr
flags: [complete]
fault: |
  edit leaf-b.conf 's|network 10.1.22.0/24|maximum-paths 32|'
  type_on leaf-b 'router bgp 64602' 'address-family ipv4 unicast' 'no network 10.1.22.0/24' 'maximum-paths 32'
lost: all
causes:
  - 'leaf-b.conf removed network 10.1.22.0/24'
