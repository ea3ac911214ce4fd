#!/usr/bin/env python3
"""leaf-b has a stateful filter for what enters its rack. The permit for rack 11 is edited, and names another subnet by mistake.

Right: that edit is named as likely. Today a change to a flow behind an unmodelled one is neither a suspect nor listed.
The control has the same filter without conntrack.
"""

from routers_lib import CONTROL, B, Ovs, ask_after, main, names


def case():
    net = Ovs()
    if CONTROL:
        net.add(B, "table=0,priority=10,ip,actions=goto_table:1")
        admit = "actions=goto_table:5"
    else:
        net.add(
            B,
            "table=0,priority=10,ip,actions=ct(table=1,zone=4)",
            "table=1,priority=90,ip,ct_state=+trk+est,in_port=1,actions=goto_table:5",
        )
        admit = "actions=ct(commit,zone=4),goto_table:5"
    net.add(
        B,
        f"table=1,priority=80,ip,nw_src=10.1.22.0/24,{admit}",
        f"table=1,priority=70,ip,nw_src=10.1.11.0/24,{admit}",
        "table=1,priority=0,actions=drop",
    )
    net.start()
    net.swap(B, "priority=70", f"table=1,priority=70,ip,nw_src=10.1.111.0/24,{admit}")
    net.apply(B)
    answer, saw = ask_after(net)
    return names(answer, "priority=70", "priority=0,actions=drop|priority=10,ip,"), saw


main(case)
