# A deny is saved and never applied. Then a password ends the sessions.
fabric: frr
flags: [ci]
fault: |
  append leaf-a.conf 'ip prefix-list DC seq 10 deny 10.1.22.0/24'
  sleep 15
  type_on leaf-a 'router bgp 64601' 'neighbor UP password one-sided'
lost: all
mentions:
  - 'is down, which no line explains'
