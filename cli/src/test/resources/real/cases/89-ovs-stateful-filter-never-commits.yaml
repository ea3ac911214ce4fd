# A stateful filter admits only established connections, and nothing commits a new one.
fabric: ovs
fault: |
  append leaf-b.flows 'table=0,priority=100,ip,ct_state=-trk,actions=ct(table=0)' \
    table=0,priority=90,ip,ct_state=+trk+est,actions=goto_table:1 table=0,priority=80,ip,actions=drop
  apply leaf-b
lost: all
causes:
  - 'leaf-b.flows added table=0,priority=80,ip,actions=drop'
