# Both spines deny the rack. One is repaired, and the other gets a permit that comes after its deny.
fabric: frr
fault: |
  for spine in spine-x spine-y; do configure $spine 'ip prefix-list DC seq 10 deny 10.1.16.0/20 le 32'; done
  until [ "$(lost_pings)" = 16 ]; do sleep 1; done
  configure spine-y 'ip prefix-list DC seq 20 permit 10.1.22.0/24'
  # The first spine's repair is saved, and not yet applied.
  edit spine-x.conf '/seq 10 deny/d'
  sleep 3
lost: all
causes:
  - 'spine-x.conf added ip prefix-list DC seq 10 deny'
  - 'spine-y.conf added ip prefix-list DC seq 10 deny'
