# Another leaf is given the rack's subnet. The older route wins, until the rack's own leaf resets its sessions.
fabric: frr
before: |
  cable leaf-c new leaf-c new-end
fault: |
  configure leaf-c 'interface new' ' ip address 10.1.22.1/24' exit \
    'router bgp 64603' ' address-family ipv4 unicast' '  network 10.1.22.0/24' ' exit-address-family' exit
  sleep 4
  vtysh_on leaf-b -c 'clear bgp *'
  sleep 4
lost: all
causes:
  - 'leaf-c.conf added network 10.1.22.0/24'
