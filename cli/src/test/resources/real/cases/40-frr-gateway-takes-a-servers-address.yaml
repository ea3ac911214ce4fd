# A second address of the gateway is that of a server.
fabric: frr
flags: [spares_probes]
fault: |
  configure leaf-a 'interface hosts' ' ip address 10.1.11.100/24' exit
lost: some
mentions: ['local 10.1.11.100']
