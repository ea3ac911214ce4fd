# Three lines that are not understood hold secrets, and a route is broken.
fabric: frr
flags: [complete]
fault: |
  append spine-x.conf 'smux peer .1.3.6.1.4.1.3317.1.2.2 SECRET1'
  append snmpd.conf 'proxy -v 2c -c SECRET2 192.0.2.9 .1.3'
  append fw.set 'set mgt-config users ops phash SECRET3.Abc'
  configure spine-x 'ip route 10.1.22.0/24 blackhole'
lost: some
causes:
  - 'spine-x.conf added ip route 10.1.22.0/24 blackhole'
secrets:
  - 'SECRET1'
  - 'SECRET2'
  - 'SECRET3'
