#!/bin/bash
# Trigger: leaf-b routes rack 22 to `hosts`, which the probes are behind, and its upper half to swp2. The route for that half is deleted.
#   The question is about the time after the change.
# Expected (P166): not a complete `no_fault`. Got: one, while 8 of 16 pings are lost.
# Control: the route is changed to an uplink.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
for lib in real_network frr_fabric listed_routes routed_rack; do . "$(dirname "$0")/${lib}_lib.sh"; done
fault() {
  on leaf-b ip route replace 10.1.22.0/24 dev hosts; on leaf-b ip route del 10.1.22.0/25; sleep 4
  await "the wider route loses pings" healthy
  if [ -n "$CONTROL" ]; then on leaf-b ip route replace 10.1.22.128/25 dev spine-x-1; else on leaf-b ip route del 10.1.22.128/25; fi
  sleep 4; SINCE=$(date -u +%FT%TZ)
}
run
