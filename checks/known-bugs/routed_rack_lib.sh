# Source it after listed_routes_lib.sh. Rack 22 has no bridge: leaf-b routes its lower half, with the probes, to the port `hosts`,
# and its upper half to swp2. That server, s22, is also cabled to swp3. A static discard of the /24 lets BGP announce it.
PROBES='20 42 72 102'
prepared() {
  on h22 ip addr flush dev eth0; for i in $(seq 10 15 115) $PROBES; do on h22 ip addr add 10.1.22.$i/25 dev eth0; done; on h22 ip route add default via 169.254.1.1 dev eth0 onlink
  space s22; cable leaf-b swp2 s22 eth0; cable leaf-b swp3 s22 eth1; for i in $(seq 130 15 235); do on s22 ip addr add 10.1.22.$i/32 dev lo; done
  on s22 ip route add default via 169.254.1.1 dev eth0 onlink; on s22 ip route add default via 169.254.1.1 dev eth1 onlink metric 10
  save leaf-b 's,^interface hosts,interface lo,; s,10.1.22.1/24,169.254.1.1/32,'; conf leaf-b 'ip route 10.1.22.0/24 blackhole'
  on leaf-b ip route add 10.1.22.0/25 dev hosts; on leaf-b ip route add 10.1.22.128/25 dev swp2
}
