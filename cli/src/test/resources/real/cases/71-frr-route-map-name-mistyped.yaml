# A session is bound to a route-map that does not exist, so it refuses everything. The new map itself is harmless.
fabric: frr
fault: |
  configure leaf-a 'route-map FABRIC-IN permit 10' ' match ip address prefix-list DC' exit
  edit leaf-a.conf 's/route-map IN in/route-map FABRIC_IN in/'
  type_on leaf-a 'router bgp 64601' 'address-family ipv4 unicast' 'neighbor UP route-map FABRIC_IN in'
lost: all
causes:
  - 'leaf-a.conf added neighbor UP route-map FABRIC_IN in'
