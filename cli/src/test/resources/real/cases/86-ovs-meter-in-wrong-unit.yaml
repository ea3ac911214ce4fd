# A rate limit is given in packets where kilobits were meant.
fabric: ovs
fault: |
  ofctl add-meter leaf-a meter=1,pktps,burst,band=type=drop,rate=10,burst_size=10
  edit leaf-a.flows '/10.1.22.0/s/actions=/actions=meter:1,/'
  apply leaf-a
  sleep 2
lost: some
causes:
  - 'meter:1'
