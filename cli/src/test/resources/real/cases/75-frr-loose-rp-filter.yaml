# The source rack is withdrawn. The far leaf has the usual loose rp_filter, and so drops what the rack sends.
fabric: frr
before: |
  on leaf-b sysctl -qw net.ipv4.conf.all.rp_filter=2
fault: |
  edit leaf-a.conf '/network 10.1.11.0/d'
  type_on leaf-a 'router bgp 64601' 'address-family ipv4 unicast' 'no network 10.1.11.0/24'
lost: all
causes:
  - 'leaf-a.conf removed network 10.1.11.0/24'
