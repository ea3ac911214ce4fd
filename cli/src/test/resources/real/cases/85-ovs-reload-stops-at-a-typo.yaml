# A reload deletes all flows and then refuses the file, which has a typo in a new line beside a harmless edit.
fabric: ovs
fault: |
  edit leaf-b.flows '/10.1.22.0/s/priority=24/priority=25/'
  append leaf-b.flows table=1,priority=24,ip,nw_dst=10.1.44.0/24,actions=gruop:1
  ofctl del-flows leaf-b
  ofctl add-flows leaf-b leaf-b.flows || true
lost: all
causes:
  - 'gruop'
