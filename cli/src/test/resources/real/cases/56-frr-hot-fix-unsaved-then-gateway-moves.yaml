# A blackhole is taken off the router, but not yet out of its file. Then the source rack's gateway gets another address.
fabric: frr
fault: |
  configure leaf-a 'ip route 10.1.22.0/24 blackhole'
  sleep 4
  type_on leaf-a 'no ip route 10.1.22.0/24 blackhole'
  sleep 5
  [ "$(lost_pings)" = 0 ]
  edit leaf-a.conf 's|10.1.11.1/24|10.1.11.254/24|'
  on leaf-a sysctl -qw net.ipv4.conf.hosts.promote_secondaries=1
  type_on leaf-a 'interface hosts' 'ip address 10.1.11.254/24' 'no ip address 10.1.11.1/24'
  forget_neighbours
  sleep 4
lost: all
causes:
  - 'ip address 10.1.11.'
mentions: ['as 10.1.11.254']
