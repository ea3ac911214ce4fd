# Unnumbered sessions are removed at both ends, in no file. No link has failed.
fabric: frr
before: unnumber
fault: |
  for spine in spine-x spine-y; do
    type_on leaf-b 'router bgp 64602' "no neighbor $spine interface" &
    type_on $spine 'router bgp 64700' 'no neighbor leaf-b interface'; wait
  done
lost: all
causes: []
