# A local-as line gives a leaf the AS of another, which then sees a loop.
fabric: frr
fault: |
  configure leaf-b 'router bgp 64602' ' neighbor UP local-as 64601 no-prepend replace-as' exit
lost: all
causes:
  - 'leaf-b.conf added neighbor UP local-as 64601'
mentions: ['local-as 64601']
