"""Every record that the known fabrics' devices will write."""

from collections import defaultdict

from .record import Json, id_of, stamp

INVENTORY = "inventory"


class Script:
    """A device's records must be added in order of time."""

    def __init__(self) -> None:
        self.records: dict[str, list[Json]] = defaultdict(list)

    def add(self, device: str, at: int, op: str, relation: str, key: Json, **rest: object) -> str:
        lines = self.records[device]
        line = {"device": device, "incarnation": 1, "seq": len(lines) + 1, "time": stamp(at)}
        lines.append(line | {"op": op, "relation": relation, "key": key, "value": {}} | rest)
        return id_of(lines[-1])

    def fact(self, device: str, at: int, relation: str, key: Json, **value: str) -> str:
        return self.add(device, at, "insert", relation, key, value=value, source="inventory")

    def rack(self, at: int, number: int, prefix: str, switch: str) -> None:
        self.fact(INVENTORY, at, "rack", {"rack": number, "prefix": prefix}, switch=switch)

    def leaf(self, at: int, name: str, prefix: str, uplinks: list[str]) -> None:
        """Its rack's port, and its cables, which form the group `up`."""
        self.fact(name, at, "attached", {"prefix": prefix})
        for peer in uplinks:
            self.fact(name, at, "link", {"peer": peer})
            self.fact(name, at, "member", {"group": "up", "next": peer})
            self.fact(peer, at, "link", {"peer": name})
