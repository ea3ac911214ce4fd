#!/bin/bash
# Trigger: a filter that is typed on leaf-a, and is in no file, cuts rack 11 off. 15 s into that outage a deny for the same prefix is saved and applied.
#   `why` is rightly incomplete. Then the FRR adapter begins again, here because a rack is added to the inventory.
# Expected (P168, P119, P23): still incomplete, since the loss is older than the line, and undoing the line restores nothing.
# Got: complete and confirmed: the line alone, whose undoing "restores all of the packets". With it undone, 16 of 16 pings are still lost.
# Control: the inventory is not edited.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"; . "$(dirname "$0")/frr_fabric_lib.sh"
fault() {
  typed leaf-a 'bgp as-path access-list NONE seq 5 deny .*' 'router bgp 65001' 'address-family ipv4 unicast' 'neighbor UP filter-list NONE in'; sleep 15
  conf leaf-a 'ip prefix-list DC seq 5 deny 10.1.22.0/24'; sleep 6; settled; echo "after the save: $(brief)"
  [ -n "$CONTROL" ] || echo 'rack 33 10.1.33.0/24 leaf-b:other' >>$T/inventory; sleep 12
}
wrong() {
  is '.complete and (.causes | length > 0 and all(.text // "" | test("deny")))' || return 1
  typed leaf-a 'no ip prefix-list DC seq 5 deny 10.1.22.0/24'; sleep 6; local still=$(lost); echo "with the named line undone: $still lost"
  typed leaf-a 'router bgp 65001' 'address-family ipv4 unicast' 'no neighbor UP filter-list NONE in'; sleep 4; echo "with the typed filter undone too: $(lost) lost"; [ $still = 16 ]
}
run
