# One unnumbered uplink fails, and a line shuts the other. Both look alike to BGP.
fabric: frr
before: unnumber
fault: |
  on spine-y ip link set leaf-b down; sleep 4
  configure leaf-b 'interface spine-x' ' shutdown' exit
lost: all
mentions: [link_down, shutdown]
causes:
  - 'leaf-b.conf added shutdown'
  - 'link_down leaf-b spine-y'
