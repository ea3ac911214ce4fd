#!/bin/bash
# Trigger: the probes run with `--rate 1`, as traffic.md advises lowering it for hundreds of racks. One of two spines gets a wrong MTU, for good.
#   Once `why` has shown that loss, it is asked about stretches of 10 s inside it.
# Expected (P166, P167): incomplete. Ten probes, three of full size, cannot cover twelve address pairs, and some of them were lost.
# Got: complete no_fault, which states that a next hop has no probe "at most 1 time in 4,096". Control: the default rate.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"; . "$(dirname "$0")/frr_fabric_lib.sh"
adapter() { local more=; [ $2 != probe -o -n "$CONTROL" ] || more="--rate ${RATE:-1}"; spawn $1 "$1-$2" ./fabricwise adapter "${@:2}" $more --cluster $T/cluster; }
PING='-s 1400 -M do'; start
on spine-x ip link set dev leaf-a-1 mtu 1300; FROM=$(($(date +%s) + 2)); sleep 3; DEAD=$(lost); [ $DEAD -gt 0 ] || die "the fault loses nothing"; sleep 62
echo "the whole time, $(lost) of 16 large pings lost: $(settled; brief)"; WRONG=0
for i in 0 1 2 3 4 5; do
  SINCE=$(date -u -d @$((FROM + 10 * i)) +%FT%TZ); UNTIL=$(date -u -d @$((FROM + 10 * i + 10)) +%FT%TZ)
  why --until $UNTIL --json >$T/answer.json; echo "$SINCE $(brief) $(jq -c .context.traffic $T/answer.json)"
  ! wrong || { [ $((++WRONG)) != 1 ] || why --until $UNTIL; }
done
echo "$WRONG of 6 windows inside the outage are a complete no_fault"; [ $WRONG = 0 ]
