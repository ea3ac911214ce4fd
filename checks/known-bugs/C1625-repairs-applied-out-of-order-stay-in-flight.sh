#!/bin/bash
# Trigger: on real FRR, each spine gets a static blackhole for rack 22. spine-x's repair is saved, then spine-y's. They are applied in the other order, 0.5 s apart.
# Expected (P22, P28): once all is applied and pings pass, `why` names spine-x's line, or both lines.
# Got: `unknown`, with no cause and `spine-x: in_flight`, for good.
# Control: the same commands on the routers, with each repair saved as it is applied.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"
. "$(dirname "$0")/frr_fabric_lib.sh"

BH='ip route 10.1.22.0/24 blackhole'
unsave() { save $1 '/blackhole/d'; }
start; conf spine-x "$BH"; sleep 2; conf spine-y "$BH"; sleep 3
[ -n "$CONTROL" ] || unsave spine-x; sleep 3
[ -n "$CONTROL" ] || unsave spine-y; sleep 2
[ -z "$CONTROL" ] || unsave spine-y; typed spine-y "no $BH"; sleep 0.5
[ -z "$CONTROL" ] || unsave spine-x; typed spine-x "no $BH"
await "the repair does not work" healthy; sleep 15
why --json >$T/answer.json; is .loss.ended || die "no ended loss: $(brief)"
if is '.complete and any(.causes[]; .text // "" | test("blackhole"))'; then echo "right: $(brief)"; exit 0; fi
echo "BUG: 15 s after the repair: $(brief)"; exit 1
