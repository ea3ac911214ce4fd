# One spine's route begins to push a VLAN tag that nothing pops. The other's gets a harmless dec_ttl.
fabric: ovs
environment: {TARGET: 10}
fault: |
  edit spine-x.flows '/10.1.22.0/s/actions=/actions=dec_ttl,/'
  edit spine-y.flows '/10.1.22.0/s/actions=/actions=push_vlan:0x8100,set_field:4196->vlan_vid,/'
  apply spine-x
  apply spine-y
lost: some
causes:
  - 'spine-y.flows'
