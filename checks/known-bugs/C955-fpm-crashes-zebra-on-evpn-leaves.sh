#!/bin/bash
# Trigger: leaves with an EVPN layer-3 VNI send FPM, which the adapter still accepts. The adapter is stopped and started again.
# Expected (P170): no harm to a router. Got: zebra 8.4.4 crashes on each of them when it connects again.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"; . "$(dirname "$0")/frr_fabric_lib.sh"
prepare() {
  for r in $LEAVES $SPINES; do
    conf $r "router bgp ${AS[$r]}" ' address-family l2vpn evpn' '  neighbor UP activate' ' exit-address-family' exit
  done
  for r in $LEAVES; do
    i=${ID[$r]}; on $r ip addr add 10.0.0.$i/32 dev lo; on $r ip link add br100 up address 02:00:00:00:64:0$i type bridge
    on $r ip link add vni100 up master br100 type vxlan id 100 local 10.0.0.$i dstport 4789 nolearning
    conf $r 'vni 100' 'ip prefix-list DC seq 5 deny 10.9.0.0/16 le 32' "ip route 10.9.$i.0/24 blackhole" "ip prefix-list TENANT seq 5 permit 10.9.$i.0/24" 'route-map TENANT permit 5' ' match ip address prefix-list TENANT' exit \
      "router bgp ${AS[$r]}" ' address-family ipv4 unicast' "  network 10.0.0.$i/32" "  network 10.9.$i.0/24" ' exit-address-family' \
      ' address-family l2vpn evpn' '  advertise-all-vni' ' exit-address-family' exit
  done
}
crashed() { for r in $LEAVES $SPINES; do kill -0 $(cat $T/$r-zebra.pid) 2>/dev/null || echo -n "$r "; done; }
# The tenant comes once FPM is connected, since a first connection has the same effect.
connected() { [ $(grep -c 'following its table' $T/ops-frr.log) -ge 4 ]; }
recorder; build; await 'FPM does not connect' connected; await 'pings are lost' healthy; sleep 3
for r in $LEAVES; do conf $r "router bgp ${AS[$r]}" ' address-family l2vpn evpn' '  advertise ipv4 unicast route-map TENANT' ' exit-address-family' exit; done
sleep 8; vty leaf-a -c 'show evpn rmac vni all' | grep 02:00:00:00:64:02 || die "leaf-a has learned no router MAC"; [ -z "$(crashed)" ] || die "zebra died early"
[ -n "$CONTROL" ] || { kill $(cat $T/ops-frr.pid); sleep 10; echo "crashed while the adapter was down: $(crashed)"; adapter ops frr $T/inventory $T/files --listen 192.0.2.100; }; sleep 20
current() { fw status --json 2>/dev/null | jq -e '[.devices[] | select((.name // .device | test("^(leaf-[ab]|spine-[xy])$")) and (.lagging | not))] | length == 4' >/dev/null; }
[ -n "$(crashed)" ] || { await 'the routers are no longer recorded' current; echo "every zebra still runs, and is recorded"; exit 0; }
grep -hE 'Received signal|dplane_fpm_nl' $T/leaf-a-zebra.log
echo "WRONG: zebra crashed on $(crashed)when the adapter was restarted"; exit 1
