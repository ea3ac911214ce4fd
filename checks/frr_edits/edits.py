"""Random edits of one router's file. None knows what it will do to the network."""

import difflib
import re
from dataclasses import dataclass
from random import Random

from .design import Design
from .plan import LEAVES, ROUTERS, address, peers, rack

KNOWN = re.compile(
    r"ip address \S+|shutdown|ip route \S+ (blackhole|[\d.]+)( \d+)?|network \S+"
    r"|neighbor \S+( interface)? (remote-as \S+|peer-group \S+|shutdown|allowas-in|as-override)"
    r"|neighbor \S+ local-as \d+|(no )?neighbor \S+ activate"
    r"|neighbor \S+ (prefix-list|route-map) \S+ (in|out)"
    r"|(no )?bgp (network import-check|ebgp-requires-policy)"
    r"|redistribute (connected|static)( route-map \S+)?"
    r"|ip prefix-list .*|route-map \S+ \w+ \d+|match ip address prefix-list \S+"
)
"""The lines that docs/frr.md says the rules know."""

HEADING = re.compile(r"interface |router |route-map | address-family | bmp targets | ?exit")
OPPOSITES = {"permit": "deny", "in": "out", "connected": "static", "le": "ge"}
OPPOSITES |= {other: one for one, other in OPPOSITES.items()}


@dataclass(frozen=True)
class Edit:
    router: str
    kind: str
    before: list[str]
    after: list[str]

    def changes(self) -> list[str]:
        """The lines that go and come, each behind its sign."""
        return [it for it in difflib.unified_diff(self.before, self.after, n=0)][2:]

    def lines(self) -> list[str]:
        return [it for it in self.changes() if not it.startswith("@@")]

    def is_known(self) -> bool:
        """The heading and end of an inserted section count as its lines do."""
        frame = r"interface \S+|exit" if self.kind == "insert" else ""
        words = [it[1:].strip() for it in self.lines()]
        return all(KNOWN.fullmatch(it) or re.fullmatch(frame, it) for it in words)


class Editor:
    def __init__(self, design: Design, random: Random) -> None:
        self.design, self.random = design, random

    def edit(self, router: str, before: list[str]) -> Edit:
        kinds = {
            "insert": self._insert,
            "delete": self._delete,
            "move": self._move,
            "alter": self._alter,
        }
        kind = self.random.choices(list(kinds), [8, 4, 2, 6])[0]
        after = list(before)
        while after == before:
            kinds[kind](router, after)
        return Edit(router, kind, before, after)

    def any_router(self) -> str:
        """A spine that is drained comes up less, since little that is done there shows."""
        return self.random.choices(
            ROUTERS, [1 if it == self.design.drained else 4 for it in ROUTERS]
        )[0]

    def _any_line(self, lines: list[str]) -> int:
        weights = [6 if KNOWN.fullmatch(it.strip()) else 1 for it in lines]
        return self.random.choices(range(len(lines)), weights)[0]

    def _delete(self, _: str, lines: list[str]) -> None:
        at = self._any_line(lines)
        is_whole = lines[at].startswith("route-map ") and self.random.random() < 0.7
        del lines[at : lines.index("exit", at) + 1 if is_whole else at + 1]

    def _move(self, _: str, lines: list[str]) -> None:
        at = self._any_line(lines)
        step = self.random.choice([-3, -2, -1, -1, 1, 1, 2, 3, self.random.randint(-40, 40)])
        line = lines.pop(at)
        lines.insert(min(max(at + step, 0), len(lines)), line)

    def _alter(self, router: str, lines: list[str]) -> None:
        at = self._any_line(lines)
        words = lines[at].split(" ")
        place = self.random.randrange(len(words))
        words[place] = self._other(router, words[place], lines[at])
        lines[at] = " ".join(words)

    def _other(self, router: str, word: str, line: str) -> str:
        choice = self.random.choice
        if word in OPPOSITES:
            return OPPOSITES[word]
        if word in ("DC", "ONE", "BOGUS"):
            return choice(["DC", "ONE", "BOGUS", "NONE"])
        if word in ("IN", "OUT", "RACKS"):
            return choice(["IN", "OUT", "RACKS", "NONE"])
        if word == "external" or re.fullmatch(r"65\d\d\d", word):
            return str(choice([self.design.asn(choice(ROUTERS)), 65009, "external", "internal"]))
        if word == "datacenter":
            return "traditional"
        if line.startswith(" ip address") and "/" in word:
            start, _, length = word.partition("/")
            return choice([f"{start}/{int(length) - 1}", f"{start[:-1]}9/{length}"])
        if re.fullmatch(r"[\d.]+/\d+", word):
            return self._prefix()
        if word.startswith("10.250."):
            return choice([address(choice(peers(router)), router), "10.250.9.9"])
        if word.isdigit():
            return str(choice([0, 8, 10, 16, 23, 24, 25, 32, 33, 60, 255]))
        return word

    def _prefix(self) -> str:
        third = rack(self.random.choice(LEAVES))
        parts = ["0/24"] * 4 + ["0/25", "128/25", "64/26"]
        wide = ["10.1.0.0/16", "10.0.0.0/8", "0.0.0.0/0", "198.51.100.0/24", "10.1.0.0/19"]
        return self.random.choice([f"10.1.{third}.{it}" for it in parts] + wide)

    def _insert(self, router: str, lines: list[str]) -> None:
        is_known = self.random.random() < 0.75
        section, new = self.random.choice((self._known if is_known else self._unknown)(router))
        ends = {"bgp": " address-family ipv4 unicast", "family": " exit-address-family"}
        indents = {"bgp": " ", "family": "  ", "entry": " ", "top": ""}
        if self.random.random() < 0.08:
            at = self.random.randint(0, len(lines))
        elif section == "entry":
            entries = [i for i, it in enumerate(lines) if it.startswith("route-map ")]
            at = self.random.choice(entries) + 1
        else:
            at = lines.index(ends[section]) if section in ends else len(lines)
        lines[at:at] = [indents[section] + it for it in new.split("\n")]

    def _neighbour(self, router: str) -> str:
        one = self.design.neighbour(router, self.random.choice(peers(router)))
        return self.random.choice([one, "UP"]) if self.design.grouped else one

    def _known(self, router: str) -> list[tuple[str, str]]:
        choice = self.random.choice
        neighbour, prefix = f"neighbor {self._neighbour(router)}", self._prefix()
        way, action, seq = (
            choice(["in", "out"]),
            choice(["deny", "deny", "permit"]),
            choice([10, 10, 70]),
        )
        names, maps = choice(["DC", "DC", "ONE", "BOGUS"]), choice(["IN", "OUT", "RACKS"])
        bounds = choice(["", "", " le 32", " ge 25", " le 24"])
        distance = choice(["", "", " 10", " 20", " 200"])
        hop = address(choice(peers(router)), router) if self.design.numbered else "blackhole"
        port = choice(peers(router) + ["hosts"] * (router in LEAVES))
        entry = f"route-map {maps} {action} {seq}"
        return [
            ("top", f"ip route {prefix} blackhole{distance}"),
            ("top", f"ip route {prefix} blackhole"),
            ("top", f"ip route {prefix} {hop}{distance}"),
            ("top", f"ip prefix-list {names} seq {seq} {action} {prefix}{bounds}"),
            ("top", f"ip prefix-list DC seq {seq} {action} {prefix}{bounds}"),
            ("top", f"ip prefix-list {names} {action} {prefix}{bounds}"),
            ("top", f"{entry}\n match ip address prefix-list {names}\nexit"),
            ("top", f"{entry}\nexit"),
            ("top", f"interface {port}\n shutdown\nexit"),
            ("entry", f"match ip address prefix-list {names}"),
            ("bgp", f"{neighbour} shutdown"),
            ("bgp", f"{neighbour} " + choice(["remote-as 65009", "local-as 65009", "shutdown"])),
            (
                "bgp",
                choice(["", "no "])
                + "bgp "
                + choice(["ebgp-requires-policy", "network import-check"]),
            ),
            ("family", f"{neighbour} prefix-list {names} {way}"),
            ("family", f"{neighbour} route-map {choice([maps, 'NONE'])} {way}"),
            ("family", f"no {neighbour} activate"),
            ("family", f"{neighbour} " + choice(["allowas-in", "as-override", "activate"])),
            ("family", f"network {prefix}"),
            ("family", "redistribute " + choice(["connected", "static", "static route-map RACKS"])),
        ]

    def _unknown(self, router: str) -> list[tuple[str, str]]:
        choice = self.random.choice
        neighbour, prefix = f"neighbor {self._neighbour(router)}", self._prefix()
        sessions = ["password other", "ttl-security hops 1", "passive", "description uplink"]
        routes = ["maximum-prefix 1", "filter-list NONE in", "default-originate", "weight 9"]
        actions = ["set community no-advertise", "set as-path prepend 65001", "on-match next"]
        return [
            ("bgp", f"{neighbour} {choice(sessions)}"),
            ("bgp", choice(["bgp graceful-shutdown", "no bgp default ipv4-unicast", "exit"])),
            ("family", f"{neighbour} {choice(routes)}"),
            ("family", choice([f"aggregate-address {prefix} summary-only", "table-map NONE"])),
            ("entry", choice([*actions, "match community NONE", "match metric 7"])),
            ("top", choice(["ip protocol bgp route-map NONE", "no ip forwarding"])),
            ("top", f"ip route {prefix} " + choice(["hosts", "10.1.11.10", "reject", "Null0 255"])),
        ]
