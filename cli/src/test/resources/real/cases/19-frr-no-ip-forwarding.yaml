# A line turns forwarding off.
fabric: frr
fault: |
  configure spine-x 'no ip forwarding'
lost: some
mentions:
  - 'no ip forwarding'
