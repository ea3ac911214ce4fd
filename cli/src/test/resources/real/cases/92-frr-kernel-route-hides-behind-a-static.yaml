# A part of the rack has a route that leads the usual way. The kernel gets a better one, which zebra ignores.
fabric: frr
flags: [spares_probes]
fault: |
  configure leaf-a 'ip route 10.1.22.96/27 10.255.0.0'
  on leaf-a ip route add blackhole 10.1.22.96/27 proto bgp metric 5
lost: some
mentions: ['blackhole 10.1.22.96/27']
