"""A seed's healthy configuration. Seeds differ in the ways in which real fabrics' files do."""

from random import Random

from .plan import ADAPTER, LEAVES, ROUTERS, SPINES, Files, address, number, peers, rack, subnet

FEED = [
    " bmp targets fabricwise",
    "  bmp monitor ipv4 unicast pre-policy",
    "  bmp monitor ipv4 unicast post-policy",
    f"  bmp connect {ADAPTER} port 1790 min-retry 100 max-retry 2000",
    " exit",
]
ODDITIES = ["community", "preference", "limit", "password", "path filter", "distance", "next"]


class Design:
    def __init__(self, random: Random) -> None:
        self.random = random
        self.numbered = random.random() < 0.6
        self.grouped = random.random() < 0.6
        self.spines_share_an_as = random.random() < 0.6
        self.names_each_as = not self.grouped and random.random() < 0.6
        self.oddities = random.sample(ODDITIES, random.choice([0, 0, 0, 0, 1, 2]))
        """Kinds of line that the rules do not know."""
        self.drained = random.choice([None, *SPINES])
        """With one spine left, a single line can cut a rack off."""
        self.profile = random.choice(["datacenter"] * 4 + ["traditional", ""])
        self.files: Files = {router: self._file(router) for router in ROUTERS}

    def asn(self, router: str) -> int:
        return 65100 if router in SPINES and self.spines_share_an_as else 65000 + number(router)

    def neighbour(self, router: str, peer: str) -> str:
        return address(peer, router) if self.numbered else peer

    def _targets(self, router: str) -> list[str]:
        return ["UP"] if self.grouped else [self.neighbour(router, it) for it in peers(router)]

    def _file(self, router: str) -> list[str]:
        return [
            *[f"frr defaults {self.profile}"] * (self.profile != ""),
            f"hostname {router}",
            "bgp route-map delay-timer 1",
            *self._interfaces(router),
            f"router bgp {self.asn(router)}",
            *self._sessions(router),
            " address-family ipv4 unicast",
            *self._family(router),
            " exit-address-family",
            *FEED,
            "exit",
            *self._statics(router),
            *self._policy(),
        ]

    def _interfaces(self, router: str) -> list[str]:
        # A router that restarts would wait ten seconds to hear of an unnumbered peer.
        ports = {
            it: f"ip address {address(router, it)}/31" if self.numbered else "ipv6 nd ra-interval 1"
            for it in peers(router)
        }
        if router in LEAVES:
            ports["hosts"] = f"ip address 10.1.{rack(router)}.1/24"
        return [
            it for port, own in ports.items() for it in (f"interface {port}", f" {own}", "exit")
        ]

    def _sessions(self, router: str) -> list[str]:
        lines = [f" bgp router-id 192.0.2.{number(router)}"]
        lines += [" bgp bestpath as-path multipath-relax"]
        lines += [" neighbor UP peer-group", " neighbor UP remote-as external"] * self.grouped
        for peer in peers(router):
            name = self.neighbour(router, peer) + ("" if self.numbered else " interface")
            far = self.asn(peer) if self.names_each_as else "external"
            lines.append(
                f" neighbor {name} " + ("peer-group UP" if self.grouped else f"remote-as {far}")
            )
        for target in self._targets(router):
            lines.append(f" neighbor {target} timers connect 1")
            lines += [f" neighbor {target} password example"] * ("password" in self.oddities)
            lines += [f" neighbor {target} shutdown"] * (router == self.drained)
        return lines

    def _family(self, router: str) -> list[str]:
        origins = [f"network {subnet(router)}"] * 2 + ["redistribute connected route-map RACKS"]
        lines = [self.random.choice(origins)] if router in LEAVES else []
        lines += ["distance bgp 30 200 200"] * ("distance" in self.oddities)
        inbound = self.random.choice(["route-map IN in", "route-map IN in", "prefix-list DC in"])
        settings = ["soft-reconfiguration inbound", inbound]
        if self.profile != "datacenter" or self.random.random() < 0.7:
            settings.append("route-map OUT out")
        settings += ["maximum-prefix 4"] * ("limit" in self.oddities)
        settings += ["filter-list PATHS in"] * ("path filter" in self.oddities)
        lines += [
            f"neighbor {it} {setting}" for it in self._targets(router) for setting in settings
        ]
        return ["  " + line for line in lines]

    def _statics(self, router: str) -> list[str]:
        summaries = ["ip route 10.1.0.0/16 blackhole", "ip route 198.51.100.0/24 blackhole 200"]
        return [it for it in summaries if self.random.random() < 0.25]

    def _policy(self) -> list[str]:
        entries = self.random.choice(
            [
                ["permit 10.0.0.0/8 le 32"],
                ["deny 10.250.0.0/16 le 32", "permit 10.1.0.0/16 ge 24 le 26"],
                [f"permit {subnet(leaf)}" for leaf in LEAVES],
                ["permit 10.1.0.0/16 le 24", "deny 0.0.0.0/0 le 32"],
            ]
        )
        has_numbers = self.random.random() < 0.75
        lines = [
            f"ip prefix-list DC {f'seq {20 * place} ' * has_numbers}{entry}"
            for place, entry in enumerate(entries, 1)
        ]
        lines += [f"ip prefix-list ONE seq 20 permit {subnet(self.random.choice(LEAVES))}"]
        lines += ["ip prefix-list BOGUS description private"] * (self.random.random() < 0.3)
        lines += ["ip prefix-list BOGUS seq 20 permit 192.168.0.0/16 le 32"]
        lines += ["bgp as-path access-list PATHS seq 5 permit ^6"] * (
            "path filter" in self.oddities
        )
        lines += ["route-map IN deny 20", " match ip address prefix-list BOGUS", "exit"]
        if "next" in self.oddities:
            lines += ["route-map IN permit 30", " set metric 5", " on-match next", "exit"]
        lines += ["route-map IN permit 50", " match ip address prefix-list DC"]
        lines += [" set local-preference 200"] * ("preference" in self.oddities)
        lines += ["exit", "route-map OUT permit 50"]
        lines += [" set community 65000:1 additive"] * ("community" in self.oddities)
        lines += ["exit", "route-map RACKS permit 50", " match ip address prefix-list DC", "exit"]
        return lines
