#!/bin/bash
# Trigger: `ovs-ofctl mod-port leaf-b 3 no-forward`, which stops only what leaf-b sends to spine-y. No probes run, which a fault in the tables does not need.
# Expected (P60, P21): no complete loss from rack 11 to rack 22, whose packets only come in by that port.
# Got: a complete answer that half of them are lost at spine-y to a failed link, while every datagram arrives, also by spine-y.
# Control: the same setting on spine-y's end, which does lose them.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"; . "$(dirname "$0")/ovs_fabric_lib.sh"
probes() { :; }
adapter() { [ $2 = probe ] || spawn $1 "$1-$2" ./fabricwise adapter "${@:2}" --cluster $T/cluster; }
# One way only: a ping's reply may well be lost.
one_way() {
  on h22 python3 -c '
import socket
s = socket.socket(type=socket.SOCK_DGRAM); s.bind(("", 9000)); s.settimeout(3); got = set()
try:
    while True: got.add(s.recv(99))
except OSError: print(64 - len(got))' &
  sleep 1; on h11 python3 -c '
import socket, sys, time
for host, to in [(host, to) for host in sys.argv[1:] for to in sys.argv[1:5]]:
    time.sleep(0.02); s = socket.socket(type=socket.SOCK_DGRAM); s.bind(("10.1.11." + host, 0)); s.sendto(f"{host} {to}".encode(), ("10.1.22." + to, 9000))' $HOSTS; wait $!
}
crossed() { ofctl dump-flows spine-y ip,nw_dst=10.1.22.0/24 | sed -nE 's/.*n_packets=([0-9]+).*/\1/p'; }
recorder; build; await "the healthy network loses pings" healthy; sleep 8; SINCE=$(date -u +%FT%TZ); sleep 2
if [ -n "$CONTROL" ]; then ovs-ofctl mod-port spine-y 2 no-forward; else ovs-ofctl mod-port leaf-b 3 no-forward; fi
sleep 8; BEFORE=$(crossed); DEAD=$(one_way); BY=$(($(crossed) - BEFORE)); [ $BY -gt 0 ] || die "no datagram went by spine-y"; SHOW=16 ask
echo "$DEAD of 64 datagrams lost, $BY went to spine-y; $(brief)"; ! { [ $DEAD = 0 ] && is '.complete and .loss != null'; }
