# A spine's bridge is rebuilt, and its ports are added in the other order. Its unchanged file is applied again.
fabric: ovs
environment: {TARGET: 10}
fault: |
  ovs-vsctl del-br spine-y
  ovs-vsctl add-br spine-y -- set bridge spine-y datapath_type=netdev fail_mode=secure
  for port in 2 1; do ovs-vsctl add-port spine-y spine-y-$port; done
  apply spine-y
  sleep 3
lost: some
