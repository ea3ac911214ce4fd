# Two links lose their addresses at both ends, and keep their carrier.
fabric: frr
flags: [ci]
fault: |
  for spine in spine-x spine-y; do
    on leaf-b ip -4 address flush dev $spine
    on $spine ip -4 address flush dev leaf-b
  done
lost: all
