# One end of a link has a smaller MTU.
fabric: frr
flags: [ci]
environment: {PING: -s 1472 -M do}
fault: |
  on leaf-b ip link set dev spine-x mtu 1300
lost: some
