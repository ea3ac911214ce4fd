# A port is deleted and added again, and gets another number than the flows use.
fabric: ovs
environment: {TARGET: 10}
fault: |
  ovs-vsctl del-port spine-y spine-y-2
  ovs-vsctl add-port spine-y spine-y-2 -- set interface spine-y-2 ofport_request=7
lost: some
causes:
  - 'link_down leaf-b spine-y'
