# A removal is saved and never applied. Then new routes pass a prefix limit.
fabric: frr
before: |
  for spine in spine-x spine-y; do edit $spine.conf '/route-map IN in/a\  neighbor UP maximum-prefix 2'; done
fault: |
  edit leaf-b.conf '/network 10.1.22.0/d'
  sleep 15
  configure leaf-b 'ip route 10.9.'{1,2,3,4}'.0/24 blackhole' 'router bgp 64602' 'address-family ipv4 unicast' 'redistribute static'
lost: all
