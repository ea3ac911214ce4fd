# A deny is saved, and applied a quarter of a minute later.
fabric: frr
flags: [complete]
fault: |
  append leaf-a.conf 'ip prefix-list DC seq 10 deny 10.1.22.0/24'
  sleep 15
  type_on leaf-a 'ip prefix-list DC seq 10 deny 10.1.22.0/24'
lost: all
causes:
  - 'leaf-a.conf added ip prefix-list DC seq 10 deny'
mentions:
  - 'late deploy'
