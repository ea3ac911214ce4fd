"""The fabric: three leaves with a rack each, and two spines. A port is named after its far end."""

LEAVES = ["leaf-1", "leaf-2", "leaf-3"]
SPINES = ["spine-4", "spine-5"]
ROUTERS = LEAVES + SPINES
ADAPTER = "192.0.2.100"

Files = dict[str, list[str]]
"""Each router's lines."""


def number(router: str) -> int:
    return int(router[-1])


def rack(leaf: str) -> int:
    return 11 * number(leaf)


def subnet(leaf: str) -> str:
    return f"10.1.{rack(leaf)}.0/24"


def hosts(leaf: str) -> list[str]:
    """Two in each quarter of the rack, which is the least that an edit names."""
    return [f"10.1.{rack(leaf)}.{last}" for last in range(10, 256, 32)]


def peers(router: str) -> list[str]:
    return SPINES if router in LEAVES else LEAVES


def address(router: str, peer: str) -> str:
    """The router's own, on its link to the peer."""
    leaf, spine = sorted([router, peer])
    return f"10.250.{number(spine)}.{2 * number(leaf) + (router == leaf)}"


def inventory() -> str:
    lines = [f"switch {router} address=192.0.2.{number(router)}" for router in ROUTERS]
    for leaf in LEAVES:
        lines.append(f"rack {rack(leaf)} {subnet(leaf)} {leaf}:hosts")
        lines += [f"link {leaf}:{spine} {spine}:{leaf}" for spine in SPINES]
    return "\n".join([*lines, ""])
