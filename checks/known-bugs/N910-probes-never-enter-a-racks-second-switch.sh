#!/bin/bash
# Trigger: rack 11 hangs off leaf-a and leaf-c, as the inventory says. Half of its hosts use each as their gateway; the probe's host uses leaf-a.
#   leaf-c then stops forwarding what comes from the rack (a sysctl, which the kernel adapter leaves to the probes).
# Expected (P166, P137): incomplete, since no probe enters at leaf-c. Got: a complete no_fault while half of the rack's hosts lose everything.
# Control: the same fault on leaf-a.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"; . "$(dirname "$0")/frr_fabric_lib.sh"
ID[leaf-c]=3; AS[leaf-c]=65001
prepare() {
  local p; managed leaf-c 3; on leaf-c sysctl -qw net.ipv4.ip_forward=1
  sed -i '1i switch leaf-c address=192.0.2.3' $T/inventory; sed -i '/^rack 11/a rack 11 10.1.11.0/24 leaf-c:hosts' $T/inventory
  sed -E 's/leaf-a/leaf-c/; s/10.1.11.1\/24/10.1.11.2\/24/; s/router-id 192.0.2.1/router-id 192.0.2.3/; s/(10.25[45].1).3/\1.7/; s/(10.25[45].1).2/\1.6/' $T/files/leaf-a.conf >$T/files/leaf-c.conf
  for p in $SPINES; do
    cable leaf-c $p-1 $p leaf-c-1; echo "link leaf-c:$p-1 $p:leaf-c-1" >>$T/inventory
    conf $p 'interface leaf-c-1' " ip address $(addr $p leaf-c 1)/31" exit "router bgp 65100" " neighbor $(addr leaf-c $p 1) peer-group UP" exit
  done
  # The rack's own segment, with both gateways, the probe's host (h11) and another (g11).
  space lan11; space g11; on lan11 ip link add name lan up type bridge; on h11 ip link del eth0
  cable leaf-a hosts lan11 p1; cable leaf-c hosts lan11 p2; cable h11 eth0 lan11 p3; cable g11 eth0 lan11 p4
  for p in 1 2 3 4; do on lan11 ip link set dev p$p master lan; done
  HOSTS=$(seq 10 30 235) give h11 10.1.11 24; HOSTS=$(seq 25 30 235) PROBES= give g11 10.1.11 24
  on h11 ip route add default via 10.1.11.1; on g11 ip route add default via 10.1.11.2; LEAVES="$LEAVES leaf-c"
}
lost() { for i in $HOSTS; do { on $([ $((i % 30)) = 10 ] && echo h11 || echo g11) ping -nc1 -W2 -I 10.1.11.$i 10.1.22.$i &>/dev/null || echo; } & done | wc -l; }
fault() { on $([ -n "$CONTROL" ] && echo leaf-a || echo leaf-c) sysctl -qw net.ipv4.conf.hosts.forwarding=0; }
WARM=8; run
