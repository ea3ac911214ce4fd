# bgpd is held up until its policy timer and a withdrawal are both due. FRR before 10.5 then keeps the route.
fabric: frr
fault: |
  configure leaf-a 'ip prefix-list DC seq 10 deny 10.1.99.0/24'
  kill -STOP "$(cat "$W/leaf-a/bgpd.pid")"
  edit leaf-b.conf '/network 10.1.22.0/d'
  type_on leaf-b 'router bgp 64602' 'address-family ipv4 unicast' 'no network 10.1.22.0/24'
  sleep 5.5
  kill -CONT "$(cat "$W/leaf-a/bgpd.pid")"
lost: all
causes:
  - 'removed network 10.1.22.0/24'
