# The rack is routed by another table, so a blackhole in the main one does nothing.
fabric: frr
fault: |
  on leaf-a ip route add default table 100 nexthop via 10.255.0.0 nexthop via 10.255.1.0
  on leaf-a ip rule add iif hosts lookup 100 pref 100
  sleep 3
  configure leaf-a 'ip route 10.1.22.96/27 blackhole'
lost: none
mentions: ['lookup 100']
