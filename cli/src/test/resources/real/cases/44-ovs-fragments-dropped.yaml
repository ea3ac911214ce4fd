# A switch is set to drop fragments, which no probe is.
fabric: ovs
flags: [spares_probes]
environment: {PING: -s 3000}
fault: |
  ofctl set-frags leaf-a drop
lost: all
mentions: ['drop IP fragments']
