# A static route leads to an address that nobody has.
fabric: frr
fault: |
  configure leaf-b 'ip route 10.1.22.128/25 10.1.22.99'
lost: some
causes:
  - 'leaf-b.conf added ip route 10.1.22.128/25'
