# The kernel loses routes that zebra still shows as installed.
fabric: frr
fault: |
  for id in $(on leaf-a ip nexthop show groups | awk '{print $2}'); do on leaf-a ip nexthop del id $id; done
lost: all
