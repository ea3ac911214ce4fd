# An ARP guard permits the wrong senders.
fabric: ovs
fault: |
  append leaf-a.flows table=0,priority=200,arp,in_port=1,arp_spa=10.1.12.0/24,actions=goto_table:1 \
    table=0,priority=100,arp,in_port=1,actions=drop
  apply leaf-a
  forget_neighbours
lost: all
mentions:
  - 'priority=100'
