# No fault: BFD is turned on at one end of a link first. No group watches that port, so it goes on forwarding.
fabric: ovs
fault: |
  ovs-vsctl set interface leaf-a-3 bfd:enable=true
  sleep 5
lost: none
