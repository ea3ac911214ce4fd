# ARP meets the table miss.
fabric: ovs
flags: [ci]
fault: |
  edit leaf-b.flows '/arp/d'
  apply leaf-b
  forget_neighbours
lost: all
mentions:
  - 'dl_type=0x806'
