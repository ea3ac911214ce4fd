#!/bin/bash
# Trigger: on real FRR, each spine gets a static blackhole for rack 22. spine-x's line is then removed from its file, and that is not applied. All pings still fail.
# Expected (P22; causes.md: a fault that has been taken back stays the cause until the repair reaches the switches): spine-y's line, which nobody touched, is named.
# Got: `unknown`, with no cause at all and `spine-x: in_flight`, for as long as the repair is not applied. 183c517 named spine-y's line, in an incomplete answer.
# Control: the file is left alone.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"
. "$(dirname "$0")/frr_fabric_lib.sh"

BH='ip route 10.1.22.0/24 blackhole'
start; conf spine-x "$BH"; sleep 2; conf spine-y "$BH"; sleep 3
[ -n "$CONTROL" ] || save spine-x '/blackhole/d'
sleep 18; [ "$(lost)" = 16 ] || die "some pings pass"
why --json >$T/answer.json; is .loss || die "no loss: $(brief)"
if is 'any(.causes[]; .file == "spine-y.conf")'; then echo "spine-y's line is named: $(brief)"; exit 0; fi
echo "BUG: 20 s after the save, spine-y's line is not named: $(brief)"; exit 1
