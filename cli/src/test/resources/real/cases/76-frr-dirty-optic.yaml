# A static route harmlessly pins the rack to one spine. Then that link loses a third of its packets.
fabric: frr
fault: |
  configure leaf-a 'ip route 10.1.22.0/24 10.255.0.0'
  sleep 2
  on spine-x nft 'add table netdev optic; add chain netdev optic rx { type filter hook ingress device leaf-a priority 0; }
    add rule netdev optic rx ip daddr 10.1.0.0/16 numgen random mod 3 0 drop'
lost: some
