# One spine is drained for maintenance, and then the other loses its link to the leaf.
fabric: frr
fault: |
  configure spine-x 'router bgp 64700' ' neighbor UP shutdown' exit
  sleep 5
  on leaf-b ip link set spine-y down
lost: all
causes:
  - 'spine-x.conf added neighbor UP shutdown'
  - 'link_down leaf-b spine-y'
