# A multicast drop stops IPv6 neighbour discovery.
fabric: ovs
environment: {FAMILY: 6}
fault: |
  append leaf-a.flows table=0,priority=100,ipv6,ipv6_dst=ff00::/8,actions=drop
  apply leaf-a
  forget_neighbours
lost: all
mentions:
  - 'ff00::/8'
