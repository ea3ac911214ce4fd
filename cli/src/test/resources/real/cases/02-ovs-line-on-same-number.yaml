# An unrelated flow takes the number of a removed one.
fabric: ovs
flags: [ci, complete]
fault: |
  edit leaf-a.flows '$s|.*|table=0,priority=70,ip,nw_src=198.51.100.0/24,actions=drop|'
  apply leaf-a
lost: all
causes:
  - 'leaf-a.flows removed table=1,priority=24,ip,nw_dst=10.1.22.0/24'
