# Both of a leaf's uplinks lose their carrier.
fabric: frr
flags: [complete]
fault: |
  for spine in spine-x spine-y; do on $spine ip link set leaf-b down; done
lost: all
causes:
  - 'link_down leaf-b spine-x'
  - 'link_down leaf-b spine-y'
