# An inbound deny, in a quiet moment, on a leaf that keeps its routes from before policy.
fabric: frr
flags: [ci, complete]
fault: |
  configure leaf-a 'ip prefix-list DC seq 10 deny 10.1.22.0/24'
lost: all
causes:
  - 'added ip prefix-list DC seq 10 deny 10.1.22.0/24'
