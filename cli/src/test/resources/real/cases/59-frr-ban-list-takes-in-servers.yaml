# A ban list in the leaf's firewall takes in two of the rack's servers, and none of its probe's addresses.
fabric: frr
flags: [ci, spares_probes]
fault: |
  on leaf-b nft -f - <<'RULES'
  table ip bans {
    chain forward {
      type filter hook forward priority 0;
      ip daddr 10.1.22.96/27 drop
    }
  }
  RULES
lost: some
mentions: ['ip daddr 10.1.22.96/27 drop']
