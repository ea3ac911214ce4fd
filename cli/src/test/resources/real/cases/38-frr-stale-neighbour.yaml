# A permanent neighbour entry outlives the network card of a server.
fabric: frr
flags: [spares_probes]
fault: |
  on leaf-b ip neighbour replace 10.1.22.100 lladdr 02:00:00:00:00:99 dev hosts nud permanent
lost: some
mentions: ['02:00:00:00:00:99']
