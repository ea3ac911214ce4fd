# The firewall guards the router itself, and a part of the rack gets a route that leads the usual way.
fabric: frr
flags: [complete]
fault: |
  on leaf-b nft 'add table inet f; add chain inet f own { type filter hook input priority 0; }; add rule inet f own tcp dport 23 drop
    add chain inet f through { type filter hook forward priority 0; }; add rule inet f through counter accept'
  configure leaf-a 'ip route 10.1.22.96/27 10.255.0.0'
lost: none
