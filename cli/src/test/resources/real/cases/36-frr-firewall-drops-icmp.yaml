# A chain that the firewall calls drops ICMP, which no probe is.
fabric: frr
flags: [spares_probes]
fault: |
  for spine in spine-x spine-y; do
    on $spine nft 'add table inet f; add chain inet f extra; add rule inet f extra ip protocol icmp drop
      add chain inet f early { type filter hook prerouting priority 0; }; add rule inet f early jump extra'
  done
lost: all
mentions: ['ip protocol icmp drop']
