# A default deny lets only IP through.
fabric: ovs
fault: |
  append leaf-b.flows table=0,priority=100,ip,actions=goto_table:1 table=0,priority=50,actions=drop
  apply leaf-b
  forget_neighbours
lost: all
mentions:
  - 'priority=50'
