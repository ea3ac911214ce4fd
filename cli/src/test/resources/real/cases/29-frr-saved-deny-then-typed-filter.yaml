# An inbound deny is saved and never applied. Then the spines get an outbound filter by hand.
fabric: frr
fault: |
  append leaf-a.conf 'ip prefix-list DC seq 10 deny 10.1.22.0/24'
  sleep 3
  for spine in spine-x spine-y; do
    type_on $spine 'ip prefix-list OUT seq 5 permit 10.1.33.0/24' \
      'router bgp 64700' 'address-family ipv4 unicast' 'neighbor UP prefix-list OUT out'
  done
lost: all
mentions:
  - 'withdrew the route'
