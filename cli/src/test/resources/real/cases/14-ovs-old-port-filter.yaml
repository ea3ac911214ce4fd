# An old filter shuts one port, and then everything is lost for another reason.
fabric: ovs
flags: [faulty_before]
before: |
  append leaf-a.flows table=0,priority=100,udp,tp_dst=1900,actions=drop
fault: |
  edit leaf-b.flows '/10.1.22.0/s/actions=/actions=mod_dl_dst:02:00:00:00:00:99,/'
  apply leaf-b
lost: all
mentions:
  - '02:00:00:00:00:99'
