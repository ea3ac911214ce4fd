# No fault: a spine is drained gracefully and shut, a filter is renumbered, and a floating blackhole is added.
fabric: frr
fault: |
  configure spine-x 'router bgp 64700' ' bgp graceful-shutdown' exit
  sleep 3
  configure spine-x 'router bgp 64700' ' neighbor UP shutdown' exit
  configure leaf-a 'ip prefix-list DC seq 40 permit 10.1.0.0/16 le 24' 'ip route 10.1.22.0/24 blackhole 250'
  edit leaf-a.conf '/DC seq 50/d'
  type_on leaf-a 'no ip prefix-list DC seq 50 permit 10.0.0.0/8 le 32'
  sleep 7
lost: none
