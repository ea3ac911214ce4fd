# A route is tidied and applied. Then a change of the bridge's fail mode, and back, empties its tables.
fabric: ovs
fault: |
  edit leaf-b.flows '/10.1.22.0/s/priority=24/priority=25/'
  apply leaf-b
  sleep 3
  ovs-vsctl set-fail-mode leaf-b standalone
  ovs-vsctl set-fail-mode leaf-b secure
lost: all
