# Another port gets a subnet inside the rack's.
fabric: frr
flags: [ci]
before: |
  cable leaf-b storage leaf-b storage-end
fault: |
  configure leaf-b 'interface storage' ' ip address 10.1.22.129/25'
lost: some
causes:
  - 'ip address 10.1.22.129/25'
