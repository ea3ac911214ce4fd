# The kernel has a route under the name of BGP, which zebra takes for its own and ignores.
fabric: frr
flags: [spares_probes]
fault: |
  on leaf-a ip route add blackhole 10.1.22.96/27 proto bgp
lost: some
mentions: ['blackhole 10.1.22.96/27']
