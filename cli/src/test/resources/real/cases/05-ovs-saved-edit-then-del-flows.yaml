# A harmless edit is saved and never applied. Then its flows are deleted by hand.
fabric: ovs
fault: |
  for spine in spine-x spine-y; do edit $spine.flows '/10.1.22.0/s/priority=24/priority=25/'; done
  sleep 10
  for spine in spine-x spine-y; do ofctl del-flows $spine ip; done
lost: all
