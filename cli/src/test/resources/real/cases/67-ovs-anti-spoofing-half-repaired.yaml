# An anti-spoofing filter permits too few sources. A first repair widens it, but not enough.
fabric: ovs
fault: |
  append leaf-a.flows table=0,priority=200,ip,in_port=1,nw_src=10.1.11.0/26,actions=goto_table:1 \
    table=0,priority=100,ip,in_port=1,actions=drop
  apply leaf-a
  sleep 4
  append leaf-a.flows table=0,priority=200,ip,in_port=1,nw_src=10.1.11.64/26,actions=goto_table:1
  apply leaf-a
lost: some
causes:
  - 'leaf-a.flows added table=0,priority=100,ip,in_port=1,actions=drop'
