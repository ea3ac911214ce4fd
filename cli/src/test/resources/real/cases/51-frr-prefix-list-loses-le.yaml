# A prefix-list line is retyped without "le 32", beside a harmless description.
fabric: frr
fault: |
  configure leaf-a 'interface spine-x' ' description uplink one' exit
  edit leaf-a.conf 's|permit 10.0.0.0/8 le 32|permit 10.0.0.0/8|'
  type_on leaf-a 'ip prefix-list DC seq 50 permit 10.0.0.0/8'
lost: all
causes:
  - 'ip prefix-list DC seq 50 permit 10.0.0.0/8'
