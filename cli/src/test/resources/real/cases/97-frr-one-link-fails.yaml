# BGP goes round a failed link. FRR 10 goes on calling its group whole.
fabric: frr
fault: |
  on spine-x ip link set leaf-a down; sleep 3
lost: none
causes: []
