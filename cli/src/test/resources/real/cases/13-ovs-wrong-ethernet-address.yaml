# The last hop sets an Ethernet address that no host has.
fabric: ovs
before: |
  edit leaf-b.flows '/10.1.22.0/s/actions=/actions=mod_dl_dst:02:00:00:00:00:22,/'
fault: |
  edit leaf-b.flows 's/00:22/00:99/'
  apply leaf-b
lost: all
mentions:
  - '02:00:00:00:00:99'
