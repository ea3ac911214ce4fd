# A deny for a community that no route has is harmless. Then an AS-path filter with a wrong pattern refuses everything.
fabric: frr
fault: |
  configure leaf-a 'bgp community-list standard RTBH seq 5 permit 65535:666' \
    'route-map IN deny 10' ' match ip address prefix-list DC' ' match community RTBH' exit
  sleep 8
  [ "$(lost_pings)" = 0 ]
  configure leaf-a 'bgp as-path access-list FABRIC seq 5 permit ^64700$' \
    'router bgp 64601' ' address-family ipv4 unicast' '  neighbor UP filter-list FABRIC in' ' exit-address-family' exit
lost: all
causes:
  - 'leaf-a.conf added neighbor UP filter-list FABRIC in'
