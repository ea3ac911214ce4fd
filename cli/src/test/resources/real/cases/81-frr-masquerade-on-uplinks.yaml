# A container runtime masquerades all that leaves a leaf. Packets arrive from an address that has no way back.
fabric: frr
flags: [spares_probes]
fault: |
  on leaf-a nft 'add table ip nat; add chain ip nat post { type nat hook postrouting priority 100; }
    add rule ip nat post ip saddr 10.0.0.0/8 oifname "spine-*" masquerade'
lost: all
