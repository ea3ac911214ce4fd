# A firewall for the router itself forgets BGP, and the hold timers run out. A harmless deny goes in with it.
fabric: frr
fault: |
  configure leaf-b 'ip prefix-list DC seq 10 deny 10.1.33.0/24'
  on leaf-b nft -f - <<'RULES'
  table inet hardening {
    chain input {
      type filter hook input priority 0; policy drop;
      iifname { "lo", "mgmt" } accept
      ip protocol icmp accept
    }
  }
  RULES
lost: all
