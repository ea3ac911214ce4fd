#!/usr/bin/env python3
"""A weight on its session with spine-x keeps leaf-a off spine-y, which has an old discard for half of rack 22. The weight is removed.

Right: the causes are the discard and that removal. Today the second is "the removal of the entry next_hop_unused", which nobody can undo.
In the control, a prepend on spine-y keeps leaf-a away, and is removed.
"""

from routers_lib import CONTROL, A, Frr, X, Y, ask_after, main, name_of, names


def case():
    net = Frr()
    net.add(Y, "ip route 10.1.22.0/25 blackhole")
    weight = f"neighbor {net.address(X, A)} weight 100"
    if CONTROL:
        net.swap(Y, "route-map OUT permit", "&", " set as-path prepend 65100")
    else:
        net.family(A, weight)
    net.start(probes=True)
    net.swap(Y if CONTROL else A, "prepend|weight")
    net.commit()
    if CONTROL:
        net.type(Y, "route-map OUT permit 50", "no set as-path prepend")
    else:
        net.type_family(A, "no " + weight)
    answer, saw = ask_after(net)
    return names(
        answer, "prepend|weight", "blackhole"
    ), f"{saw}; trigger {name_of(answer.get('trigger'))}"


main(case)
