#!/bin/bash
# Trigger: leaf-a's file gets `ip route 10.1.22.0/25 blackhole` and, below it, the `no` line that takes it back; both are applied. Nothing is lost.
#   23 s later someone types that route on the router. (With UNAPPLIED=1 the line is only saved, with no `no` line, and never applied.)
# Expected (P168): incomplete, as for a removal that comes over 10 s after its line. Got: the line is a complete, confirmed cause.
# Control: the file is not edited.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"; . "$(dirname "$0")/frr_fabric_lib.sh"
ROUTE='ip route 10.1.22.0/25 blackhole'
fault() {
  if [ -n "$CONTROL" ]; then :; elif [ -n "${UNAPPLIED:-}" ]; then LIVE= conf leaf-a "$ROUTE"; else conf leaf-a "$ROUTE" "no $ROUTE"; fi
  sleep 20; healthy || die "the edit did harm"; SINCE=$(date -u +%FT%TZ); sleep 3; typed leaf-a "$ROUTE"
}
wrong() { is '.complete and any(.causes[]; .file)'; }
run
