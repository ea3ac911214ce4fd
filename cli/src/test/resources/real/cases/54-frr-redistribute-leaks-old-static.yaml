# "redistribute static" for a new route also announces a forgotten blackhole.
fabric: frr
before: |
  append leaf-c.conf 'ip route 10.1.22.128/25 blackhole'
fault: |
  configure leaf-c 'ip route 10.9.0.0/24 10.1.33.10' \
    'router bgp 64603' ' address-family ipv4 unicast' '  redistribute static' ' exit-address-family' exit
lost: some
causes:
  - 'leaf-c.conf added redistribute static'
  - 'leaf-c.conf added ip route 10.1.22.128/25 blackhole'
