# ARP for some hosts goes to a spine that has no flow for it.
fabric: ovs
flags: [spares_probes]
fault: |
  append leaf-a.flows table=1,priority=40,arp,in_port=1,arp_tpa=10.1.22.96/27,actions=output:3
  apply leaf-a
  forget_neighbours
lost: some
mentions: ['for the ARP of 10.1.22.96/27']
