# A route is moved to a new priority, with a timeout left in from a test. The flow expires.
fabric: ovs
fault: |
  edit leaf-b.flows '/10.1.22.0/s/priority=24/hard_timeout=5,priority=25/'
  apply leaf-b
lost: all
causes:
  - 'leaf-b.flows'
