# A leaf's two uplinks are unplugged, and put back in each other's ports. Both have carrier again.
fabric: frr
fault: |
  for spine in spine-x spine-y; do on $spine ip link set leaf-b down; done
  on spine-x ip link set leaf-b name moved
  on spine-y ip link set leaf-b netns "${W##*/}-spine-x"
  on spine-x ip link set moved netns "${W##*/}-spine-y"
  on spine-y ip link set moved name leaf-b
  for spine in spine-x spine-y; do on $spine ip link set leaf-b up; done
  sleep 4
lost: all
