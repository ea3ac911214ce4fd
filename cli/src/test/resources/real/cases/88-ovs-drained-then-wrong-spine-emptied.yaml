# One spine is taken out of the group for maintenance. Then the other spine's route is removed.
fabric: ovs
fault: |
  edit leaf-a.groups 's/bucket=output:2,//'
  ofctl mod-group leaf-a "$(cat leaf-a.groups)"
  sleep 4
  edit spine-y.flows '/10.1.22.0/d'
  apply spine-y
lost: all
causes:
  - 'spine-y.flows removed table=0,priority=24,ip,nw_dst=10.1.22.0/24'
