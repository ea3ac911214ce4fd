# A static route pins the rack to one spine, which later loses its link to the rack's leaf.
fabric: frr
fault: |
  configure leaf-a 'ip route 10.1.22.0/24 10.255.0.0'
  sleep 4
  on leaf-b ip link set spine-x down
lost: all
causes:
  - 'leaf-a.conf added ip route 10.1.22.0/24 10.255.0.0'
  - 'link_down leaf-b spine-x'
