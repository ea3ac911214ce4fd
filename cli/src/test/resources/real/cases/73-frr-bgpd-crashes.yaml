# bgpd dies on a leaf, just after a harmless edit. Its links stay up.
fabric: frr
fault: |
  configure leaf-b 'ip prefix-list DC seq 10 deny 10.9.0.0/16 le 32'
  sleep 1
  kill -9 "$(cat "$W/leaf-b/bgpd.pid")"
lost: all
