#!/bin/bash
# Trigger: the routers send their kernels' routes for some seconds before FRR first gets its configuration. The question takes that time in.
# Expected: an answer. Got: none in a minute, while the recorder searches for the causes of the start-up's loss.
# Control: each router's script begins after its configuration.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
for lib in real_network frr_fabric listed_routes; do . "$(dirname "$0")/${lib}_lib.sh"; done
LEAVES='leaf-a leaf-b leaf-c'; ID[leaf-c]=3; AS[leaf-c]=65003
if [ -z "$CONTROL" ]; then
  vty() { [ -z "$LIVE" ] || vtysh --vty_socket $T/$1 --config_dir $T/$1 "${@:2}"; }
  listed() { [ $(grep -c 'following its table' $T/ops-frr.log) -ge 5 ]; }
  started() { await "the routers are not recorded" listed; sleep 3; for r in $LEAVES $SPINES; do vty $r -f $T/files/$r.conf >>$T/vtysh.log 2>&1; sleep 1; done; }
fi
start; timeout 55 ip netns exec ops ./fabricwise why 11 22 --json --cluster $T/cluster >$T/answer.json
if ! grep -q verdict $T/answer.json; then echo "BUG: no answer"; exit 1; fi
echo "answered: $(brief)"
