#!/usr/bin/env python3
"""Racks 11 and 22 share an EVPN segment. leaf-a's import list is tightened to /24s, so it loses the route to leaf-b's tunnel address.

Right: that edit is named as likely, since it took a route off the source's leaf as the probes began to die.
Today a line that the rules know is never a suspect for packets to another prefix.
In the control the racks are routed, with no overlay, and the list is tightened to /23s.
"""

from routers_lib import CONTROL, A, B, Frr, X, Y, ask_after, main, names, on


def overlay(net):
    for leaf, rack in [(A, 11), (B, 22)]:
        end = f"10.0.0.{net.ID[leaf]}"
        net.swap(leaf, "^interface hosts", "interface lo")
        net.swap(leaf, f"10.1.{rack}.1/24", f" ip address {end}/32")
        net.swap(leaf, "^  network", f"  network {end}/32")
        on(
            leaf,
            f"ip link add name br7 up type bridge; ip link add name vni7 up master br7 type vxlan id 7 local {end} dstport 4789 nolearning",
        )
        on(leaf, "ip link set dev hosts master br7")
        on(
            f"h{rack}",
            f"ip link set dev eth0 mtu 1450; ip route add 10.1.{33 - rack}.0/24 dev eth0",
        )
    for router in (A, B, X, Y):
        own = ["  advertise-all-vni"] * (router in net.LEAVES)
        net.swap(
            router,
            "^ bmp targets",
            " address-family l2vpn evpn",
            "  neighbor UP activate",
            *own,
            " exit-address-family",
            "&",
        )


def case():
    net = Frr()
    if not CONTROL:
        overlay(net)
    net.start(probes=True)
    entry = f"ip prefix-list DC seq 50 permit 10.0.0.0/8 le {23 if CONTROL else 24}"
    net.swap(A, "prefix-list DC seq", entry)
    net.commit()
    net.type(A, entry)
    answer, saw = ask_after(net)
    return names(answer, "prefix-list DC"), saw


main(case)
