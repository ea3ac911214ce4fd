# The gateway's mask is retyped as /25, so the network line has no route to announce.
fabric: frr
fault: |
  edit leaf-b.conf 's|10.1.22.1/24|10.1.22.1/25|'
  type_on leaf-b 'interface hosts' 'no ip address 10.1.22.1/24' 'ip address 10.1.22.1/25'
lost: all
causes:
  - 'ip address 10.1.22.1/2'
