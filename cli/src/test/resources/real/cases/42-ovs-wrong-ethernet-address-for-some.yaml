# A flow for some hosts gives their packets a wrong Ethernet address.
fabric: ovs
flags: [spares_probes]
fault: |
  append leaf-b.flows table=1,priority=27,ip,nw_dst=10.1.22.96/27,actions=mod_dl_dst:02:00:00:00:00:99,output:1
  apply leaf-b
lost: some
mentions: ['which no probe does']
