#!/usr/bin/env python3
"""leaf-b takes ten prefixes from each spine. leaf-c's export list is widened, its 20 host routes pass the spines, and leaf-b's sessions are shut.

Right: leaf-c's new entry is named as likely. The limit may stand beside it. Today only a line of the limiting router's neighbour can be a suspect.
In the control the spines have the limit.
"""

from routers_lib import CONTROL, B, C, Frr, X, Y, ask_after, main, names


def case():
    net = Frr()
    net.add(
        C,
        *(f"ip route 10.6.0.{it}/32 10.1.33.10" for it in range(1, 21)),
        "ip prefix-list OWN seq 5 permit 10.1.33.0/24",
    )
    net.family(C, "redistribute static")
    net.swap(C, "route-map OUT permit", "&", " match ip address prefix-list OWN")
    if CONTROL:
        net.add(
            B,
            *(f"ip route 10.6.0.{it}/32 10.1.22.10" for it in range(1, 21)),
            "ip prefix-list OWN seq 5 permit 10.1.22.0/24",
        )
        net.family(B, "redistribute static")
        net.swap(B, "route-map OUT permit", "&", " match ip address prefix-list OWN")
    for router in [X, Y] if CONTROL else [B]:
        net.family(router, "neighbor UP maximum-prefix 10")
    net.start(probes=True)
    leaker = B if CONTROL else C
    net.add(leaker, "ip prefix-list OWN seq 10 permit 10.0.0.0/8 le 32")
    net.commit()
    net.type(leaker, "ip prefix-list OWN seq 10 permit 10.0.0.0/8 le 32")
    answer, saw = ask_after(net, 10)
    return names(answer, "OWN seq 10", "maximum-prefix"), saw


main(case)
