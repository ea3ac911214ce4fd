# A policy rule discards what some hosts send.
fabric: frr
flags: [spares_probes]
fault: |
  on leaf-a ip rule add from 10.1.11.96/27 blackhole
lost: some
mentions: ['from 10.1.11.96/27 blackhole']
