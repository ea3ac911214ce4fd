# A last-resort drop is written with no priority, so it comes first. A harmless flow is saved with it.
fabric: ovs
fault: |
  append leaf-b.flows table=1,priority=24,ip,nw_dst=10.1.44.0/24,actions=group:1 table=1,ip,actions=drop
  apply leaf-b
lost: all
causes:
  - 'leaf-b.flows added table=1,ip,actions=drop'
