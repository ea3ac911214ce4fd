# No fault: a route leads to a server that holds those addresses.
fabric: frr
fault: |
  configure leaf-b 'ip route 10.1.22.128/26 10.1.22.10'
lost: none
