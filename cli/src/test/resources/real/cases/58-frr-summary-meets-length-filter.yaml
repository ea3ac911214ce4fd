# The spines begin to send only a summary, which the leaf's old filter for /24s refuses. Its catch-all blackhole is innocent.
fabric: frr
before: |
  edit leaf-a.conf 's|permit 10.0.0.0/8 le 32|permit 10.0.0.0/8 ge 24|'
  append leaf-a.conf 'ip route 10.0.0.0/8 blackhole 254'
fault: |
  for spine in spine-x spine-y; do
    configure $spine 'router bgp 64700' ' address-family ipv4 unicast' '  aggregate-address 10.1.0.0/16 summary-only' ' exit-address-family' exit
  done
lost: all
causes:
  - 'spine-x.conf added aggregate-address'
  - 'spine-y.conf added aggregate-address'
