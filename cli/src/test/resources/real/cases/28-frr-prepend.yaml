# A network line prepends its AS, which FRR writes to BMP in two bytes. Then a password ends the sessions.
fabric: frr
before: |
  edit leaf-b.conf 's|network 10.1.22.0/24|& route-map LONG|; /^router bgp/i route-map LONG permit 10\n set as-path prepend 64602 64602\nexit'
fault: |
  type_on leaf-b 'router bgp 64602' 'neighbor UP password one-sided'
lost: all
mentions:
  - 'session down'
