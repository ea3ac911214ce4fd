# An unused summary is taken out of the file, and off the bridge without --strict, which takes the racks' routes too.
fabric: ovs
before: |
  append leaf-a.flows table=1,priority=16,ip,nw_dst=10.1.0.0/16,actions=group:1
fault: |
  edit leaf-a.flows '/priority=16/d'
  ofctl del-flows leaf-a table=1,ip,nw_dst=10.1.0.0/16
lost: all
