# The rack's subnet leaves by a port with no hosts.
fabric: frr
before: |
  cable leaf-b spare leaf-b spare-end
  on leaf-b sysctl -qw net.ipv4.conf.spare-end.arp_ignore=8
fault: |
  configure leaf-b 'interface spare' ' ip address 10.1.22.1/24'
  on leaf-b ip link set hosts down
  sleep 0.2
  on leaf-b ip link set hosts up
lost: all
mentions:
  - 'interface spare'
