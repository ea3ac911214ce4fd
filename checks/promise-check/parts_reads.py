"""Small fabrics with one known answer each, asked while one node is dead."""

import time

from parts import claim, deploy, get, part
from quiet import Book, ask, progress
from record import SECOND, iso, micros, now


@part
def small_fabrics(part):
    cluster = deploy(part, "abc").up()
    book, t0, lines = Book(cluster), now() - 3600 * SECOND, []

    def T(s):
        return t0 + int(s * SECOND)

    def fact(device, relation, key, value=None, at=0, **more):
        lines.append(
            book.line(device, T(at), key, value, relation, **{"source": "inventory"} | more)
        )
        return "{device}/1/{seq}".format(**lines[-1])

    def config(switch, relation, key, value, at, op="insert"):
        line = fact(
            f"repo-{switch}",
            "line",
            {"name": key["name"]},
            {},
            at,
            op=op,
            source={"file": f"{switch}.conf", "line": int(at)},
        )
        lines.append(
            book.line(
                switch,
                T(at + 0.01),
                key,
                value,
                relation,
                "derive" if op == "insert" else "underive",
                rule="push",
                causes=[line],
            )
        )
        return line

    def pair(n, second_prefix=None):
        a, b = 2 * n - 1, 2 * n
        for rack, other in ((a, b), (b, a)):
            fact(f"tor-{rack}", "link", {"peer": f"tor-{other}"})
            (
                fact("inventory", "repository", {"device": f"repo-tor-{rack}"}),
                fact(f"repo-tor-{rack}", "hello", {}),
            )
            for prefix in [f"10.0.{rack}.0/24"] + (
                [second_prefix] if second_prefix and rack == b else []
            ):
                fact(
                    "inventory", "rack", {"rack": rack, "prefix": prefix}, {"switch": f"tor-{rack}"}
                )
                fact(f"tor-{rack}", "attached", {"prefix": prefix})
                fact(
                    f"tor-{rack}",
                    "route",
                    {"table": "main", "dst": prefix, "name": "r"},
                    {"action": "local", "via": ""},
                )
                fact(
                    f"tor-{other}",
                    "route",
                    {"table": "main", "dst": prefix, "name": "r"},
                    {"action": "next", "via": f"tor-{rack}"},
                )

    for n in range(1, 11):
        pair(n, "10.1.12.0/24" if n == 6 else None)

    def acl(name, dst, **more):
        return {"name": name, "priority": 100, "src": "10.0.0.0/8", "dst": dst, "port": 0} | more

    deny = {"action": "deny"}
    udp = config("tor-2", "acl", acl("udp", "10.0.2.0/24", protocol="udp"), deny, 100)
    config("tor-4", "acl", acl("vrf", "10.0.4.0/24", vrf="blue"), deny, 100)
    config("tor-6", "acl", acl("odd", "10.0.6.0/24", src_port=5), deny, 100)
    config("tor-7", "acl", acl("back", "10.0.7.0/24"), deny, 100)
    brief = config("tor-10", "acl", acl("brief", "10.0.10.0/24"), deny, 100)
    repair = config("tor-10", "acl", acl("brief", "10.0.10.0/24"), deny, 102, "delete")
    half = config("tor-12", "acl", acl("half", "10.1.12.0/24"), deny, 100)
    both = [
        config(f"tor-{r}", "acl", acl("both", "10.0.14.0/24"), deny, at)
        for r, at in ((13, 100), (14, 120))
    ]
    config(
        "tor-16", "acl", acl("remark", "10.0.16.0/24"), {"action": "permit", "comment": "x"}, 100
    )
    lines.sort(key=lambda row: (row["device"], row["seq"]))
    book.save(
        lines
        + [progress(d, T(50) if d == "tor-18" else now()) for d in {row["device"] for row in lines}]
    )
    time.sleep(1), cluster.stop("c"), time.sleep(1)
    window = {"since": iso(T(60)), "until": iso(T(200))}
    for node in "ab":

        def why(n, **more):
            return ask(cluster, node, "why", **{"src": 2 * n - 1, "dst": 2 * n} | window | more)

        def trace(n, **more):
            return ask(cluster, node, "trace", src=2 * n - 1, dst=2 * n, at=iso(T(200)), **more)

        def ends(answer, way="forward"):
            return {w["outcome"] for w in answer[way]}

        def expect(promises, what, got, expected):
            claim(promises, what, got == expected, f"{node}: {got}, not {expected}")

        def brief_of(a):
            return (a["verdict"], a["complete"], sorted(c["vertex"] for c in a["causes"]))

        expect(
            "P141 P142",
            "a filter of UDP hits UDP alone",
            [ends(trace(1, protocol=p)) for p in ("udp", "17", "tcp", "icmp")],
            [{"acl_deny"}] * 2 + [{"delivered"}] * 2,
        )
        expect(
            "P142",
            "why names a filter of all UDP",
            brief_of(why(1, protocol="udp")),
            ("cause", True, [udp]),
        )
        expect(
            "P143",
            "another VRF's deny is not met",
            (ends(trace(2)), why(2)["causes"]),
            ({"delivered"}, []),
        )
        expect(
            "P144 P135",
            "an unknown field makes answers incomplete",
            [(a["complete"], {m["reason"] for m in a["missing"]}) for a in (why(3), trace(3))],
            [(False, {"unmodelled"})] * 2,
        )
        expect(
            "P144",
            "a remark changes nothing",
            (trace(8)["complete"], ends(trace(8))),
            (True, {"delivered"}),
        )
        expect(
            "P136 P134",
            "a broken way back is said",
            (bool(why(4)["context"]["way_back"]), ends(trace(4), "reply")),
            (True, {"acl_deny"}),
        )
        expect(
            "P127 P129",
            "a deny of 2 s is an outage, with its repair",
            (
                [c["vertex"] for c in why(5)["causes"]],
                (why(5)["context"]["repair"] or {}).get("vertex"),
            ),
            ([brief], repair),
        )
        expect(
            "P140",
            "a rack stands for all its prefixes",
            (brief_of(why(6)), why(6, dst="10.0.12.9")["causes"]),
            (("cause", True, [half]), []),
        )
        expect(
            "P118 P120 P123",
            "two denies are both named, and the first is the trigger",
            (
                brief_of(a := why(7)),
                a["trigger"]["vertex"],
                a["loss"]["began"] and micros(a["loss"]["began"]),
            ),
            (("cause", True, sorted(both)), both[0], T(100.01)),
        )
        expect(
            "P135",
            "a trace through a lagging switch names it",
            (trace(9)["complete"], "tor-18" in str(trace(9)["missing"])),
            (False, True),
        )
        expect(
            "P132",
            "a window before recording says so",
            "recording_began" in why(10, since=iso(T(-900)), until=iso(T(-600))).get("window", {}),
            True,
        )

        def explain(at):
            return ask(
                cluster,
                node,
                "explain",
                device="tor-10",
                relation="acl",
                key=acl("brief", "10.0.10.0/24"),
                at=iso(T(at)),
            )

        expect(
            "P133",
            "explain of a key gives the version of its time",
            brief in [v["id"] for v in explain(101)["vertices"]],
            True,
        )
        expect(
            "P147",
            "racks are read in each form",
            {
                why(7, src=s).get("racks", {}).get("src")
                for s in ("13", "rack 13", "rack13", "rack-13", "tor-13", "10.0.13.5")
            },
            {13},
        )
        expect(
            "P147",
            "what has two readings is refused",
            [
                get(cluster, node, "changes", {"when": w})[0]
                for w in ("09:00 to 10pm", "9:00 -10:00", "10:15 IST")
            ],
            [400] * 3,
        )

        def changes(**more):
            return ask(cluster, node, "changes", **window, **more)

        paged, page = [], {"next": None}
        while page := changes(limit=2, **({"before": page["next"]} if page["next"] else {})):
            paged = page["records"] + paged
            if not page["next"]:
                break
        expect(
            "P146",
            "pages of changes leave nothing out",
            (paged == changes()["records"], len(paged)),
            (True, 10),
        )
    claim(
        "P135",
        "an incomplete trace exits 3",
        cluster.run("trace", 17, 18, "--at", iso(T(200)))[0] == 3,
    )
