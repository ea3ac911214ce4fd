# A new outbound map rightly denies a storage subnet, and wrongly tags the rest no-export.
fabric: frr
fault: |
  configure leaf-b 'ip prefix-list STORAGE seq 5 permit 10.9.0.0/16 le 32' \
    'route-map OUT deny 10' ' match ip address prefix-list STORAGE' exit \
    'route-map OUT permit 20' ' set community no-export' exit \
    'router bgp 64602' ' address-family ipv4 unicast' '  neighbor UP route-map OUT out' ' exit-address-family' exit
lost: all
causes:
  - 'leaf-b.conf added set community no-export'
