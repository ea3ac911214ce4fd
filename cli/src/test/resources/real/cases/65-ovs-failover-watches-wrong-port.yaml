# A failover group's outputs are swapped, but not the ports that they watch. Then the link in use fails.
fabric: ovs
before: |
  edit leaf-a.groups 's/type=select.*/type=ff,bucket=watch_port:2,output:2,bucket=watch_port:3,output:3/'
fault: |
  edit leaf-a.groups 's/type=ff.*/type=ff,bucket=watch_port:2,output:3,bucket=watch_port:3,output:2/'
  ofctl mod-group leaf-a "$(cat leaf-a.groups)"
  sleep 4
  [ "$(lost_pings)" = 0 ]
  on switches ip link set leaf-a-3 down
lost: all
causes:
  - 'leaf-a.groups'
  - 'link_down leaf-a spine-y'
