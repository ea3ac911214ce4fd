# Telnet is blocked on purpose. In the same maintenance, a spine's port is left set to no-receive.
fabric: ovs
environment: {TARGET: 10}
fault: |
  append leaf-a.flows table=0,priority=100,tcp,tp_dst=23,actions=drop
  apply leaf-a
  ofctl mod-port spine-y 1 no-receive
lost: some
causes:
  - 'link_down leaf-a spine-y'
