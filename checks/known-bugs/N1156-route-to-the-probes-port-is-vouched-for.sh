#!/bin/bash
# Trigger: leaf-b routes half of rack 22 to the port swp2. That route is changed to the wrong server's port, `hosts`, which the probes are behind.
#   The question is about the time after the change.
# Expected (P166): not a complete `no_fault`, since no probe takes that route. Got: one, while 8 of 16 pings are lost.
# Control: the wrong port is an uplink, as in N1036.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
for lib in real_network frr_fabric listed_routes routed_rack; do . "$(dirname "$0")/${lib}_lib.sh"; done
fault() { on leaf-b ip route replace 10.1.22.128/25 dev "$([ -n "$CONTROL" ] && echo spine-x-1 || echo hosts)"; sleep 4; SINCE=$(date -u +%FT%TZ); }
run
