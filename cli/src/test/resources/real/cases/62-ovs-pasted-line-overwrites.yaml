# A pasted line keeps the match and priority of the one that it was copied from, and so replaces its flow.
fabric: ovs
environment: {TARGET: 10}
fault: |
  append spine-y.flows table=0,priority=24,ip,nw_dst=10.1.22.0/24,actions=output:1
  ofctl add-flows spine-y spine-y.flows
lost: some
causes:
  - 'spine-y.flows added table=0,priority=24,ip,nw_dst=10.1.22.0/24,actions=output:1'
