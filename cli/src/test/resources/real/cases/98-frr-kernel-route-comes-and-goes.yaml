# A discard is typed into the kernel and removed, which FRR 10 does not report. Later a deny cuts the rack off.
fabric: frr
flags: [complete]
fault: |
  on spine-x ip route add blackhole 10.1.22.128/25; sleep 3; on spine-x ip route del blackhole 10.1.22.128/25; sleep 3
  configure leaf-a 'ip prefix-list DC seq 10 deny 10.1.22.0/24'
lost: all
causes: ['ip prefix-list DC seq 10 deny 10.1.22.0/24']
