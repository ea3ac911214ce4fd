# Protected ports do not forward to each other.
fabric: ovs
fault: |
  for port in 1 2 3; do ovs-vsctl set port leaf-b-$port protected=true; done
  ovs-appctl revalidator/purge
lost: all
