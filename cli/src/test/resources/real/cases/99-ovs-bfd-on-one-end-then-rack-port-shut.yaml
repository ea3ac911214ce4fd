# BFD runs at one end of a sound link, whose port is shut for a moment. Later the rack's port is shut.
fabric: ovs
fault: |
  ovs-vsctl set interface leaf-a-3 bfd:enable=true; sleep 4
  ofctl mod-port leaf-a 3 down; sleep 0.3; ofctl mod-port leaf-a 3 up; sleep 4; ofctl mod-port leaf-b 1 down
lost: all
causes: ['link_down leaf-b rack-22']
