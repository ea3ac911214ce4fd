# RSTP blocks a link that the flows use.
fabric: ovs
fault: |
  ovs-vsctl set bridge leaf-a other_config:rstp-priority=4096 -- set bridge spine-y other_config:rstp-priority=8192
  for bridge in leaf-a leaf-b spine-x spine-y; do ovs-vsctl set bridge $bridge rstp_enable=true; done
  forget_neighbours
lost: all
