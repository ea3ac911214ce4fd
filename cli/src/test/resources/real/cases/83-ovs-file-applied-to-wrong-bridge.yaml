# Both leaves' files get a harmless edit. The first file is then applied to both bridges.
fabric: ovs
fault: |
  for leaf in leaf-a leaf-b; do edit $leaf.flows '/nw_dst/s/priority=24/priority=25/'; done
  for leaf in leaf-a leaf-b; do ofctl replace-flows $leaf leaf-a.flows; done
lost: all
