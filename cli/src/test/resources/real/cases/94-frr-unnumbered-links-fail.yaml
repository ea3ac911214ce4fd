# An unnumbered uplink flaps. Later both fail, one after the other.
fabric: frr
flags: [complete]
before: unnumber
fault: |
  on leaf-b ip link set spine-x down; sleep 2; on leaf-b ip link set spine-x up
  sleep 6; until converged; do sleep 1; done; sleep 2
  on spine-y ip link set leaf-b down; sleep 4; on leaf-b ip link set spine-x down
lost: all
causes:
  - 'link_down leaf-b spine-x'
  - 'link_down leaf-b spine-y'
