# A rule prefers a wider route in another table.
fabric: frr
fault: |
  on leaf-b ip tuntap add vpn0 mode tun
  on leaf-b ip link set dev vpn0 up
  on leaf-b ip route add 10.1.16.0/20 dev vpn0 table 52
  on leaf-b ip rule add pref 5270 lookup 52
lost: all
