# A part of the rack is routed to a spine's second address, which the spine then gives up.
fabric: frr
flags: [spares_probes]
fault: |
  configure spine-x 'interface leaf-a' ' ip address 10.254.0.1/24' exit
  configure leaf-a 'interface spine-x' ' ip address 10.254.0.2/24' exit 'ip route 10.1.22.96/27 10.254.0.1'
  sleep 2
  [ "$(lost_pings)" = 0 ]
  type_on spine-x 'interface leaf-a' 'no ip address 10.254.0.1/24'
  on leaf-a ip neighbour flush all
lost: some
