# A flow drops ICMP, which no probe is.
fabric: ovs
flags: [spares_probes]
fault: |
  append leaf-a.flows table=0,priority=100,icmp,actions=drop
  apply leaf-a
lost: all
causes:
  - 'leaf-a.flows added table=0,priority=100,icmp'
