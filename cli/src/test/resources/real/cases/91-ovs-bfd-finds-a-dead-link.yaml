# A link with BFD on both ends dies in a converter, and keeps its carrier. No group watches its port.
fabric: ovs
flags: [complete]
environment: {TARGET: 10}
before: |
  on switches ip link del leaf-a-3
  on host-22 ip link add name converter up type bridge
  for port in leaf-a-3 spine-y-1; do
    ovs-vsctl del-port $port
    cable switches $port host-22 $port
    on host-22 ip link set $port master converter
    add_port ${port%-*} ${port##*-}
    ovs-vsctl set interface $port bfd:enable=true
  done
  for port in leaf-a-3 spine-y-1; do ovs-vsctl --timeout=30 wait-until interface $port bfd_status:forwarding=true; done
fault: |
  on host-22 ip link set leaf-a-3 nomaster
  sleep 6
lost: some
causes:
  - 'link_down leaf-a spine-y'
