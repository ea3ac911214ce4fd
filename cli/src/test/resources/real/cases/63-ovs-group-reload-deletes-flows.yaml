# A harmless edit to a group is applied with del-groups and add-groups, which deletes the flows that use it.
fabric: ovs
fault: |
  edit leaf-a.groups 's/bucket=output:2,bucket=output:3/bucket=watch_port:2,output:2,bucket=watch_port:3,output:3/'
  ofctl del-groups leaf-a
  ofctl add-groups leaf-a leaf-a.groups
lost: all
