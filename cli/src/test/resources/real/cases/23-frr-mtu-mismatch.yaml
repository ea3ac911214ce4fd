# One end of a link has a smaller MTU.
fabric: frr
flags: [ci]
environment: {PING: -s 1472 -M do}
before: |
  # Hashed by their addresses alone, few probes or none could take that link.
  on leaf-a sysctl -qw net.ipv4.fib_multipath_hash_policy=1
fault: |
  on leaf-b ip link set dev spine-x mtu 1300
lost: some
