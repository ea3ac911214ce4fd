# A match is retyped without "prefix-list", and so names an access-list that does not exist.
fabric: frr
fault: |
  edit leaf-a.conf 's/match ip address prefix-list DC/match ip address DC/'
  type_on leaf-a 'route-map IN permit 50' 'no match ip address prefix-list DC' 'match ip address DC'
lost: all
causes:
  - 'leaf-a.conf added match ip address DC'
