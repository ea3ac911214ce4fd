# A removal is saved and never applied. Then the spines get an inbound filter by hand.
fabric: frr
fault: |
  edit leaf-b.conf '/network 10.1.22.0/d'
  sleep 3
  for spine in spine-x spine-y; do type_on $spine 'ip prefix-list DC seq 10 deny 10.1.22.0/24'; done
lost: all
mentions:
  - 'still announces the route'
