#!/usr/bin/env python3
# Trigger: `init` names five nodes in three zones, three of them in east. Once every /ready is 200 and records are acknowledged, the zone east is killed.
# Expected (P74, P155): each zone holds a copy of everything, so writes go on.
# Got: the first map does not follow unequal zones, and its mending has only begun. Shards with two copies in east take no writes.
# With --control the zone is killed after the shards have moved.
from timelines_lib import *

ZONES = dict(a="east", b="east", c="east", d="west", e="north")
DEVICES = [f"switch-{number}" for number in range(60)]


class Zoned(Cluster):
    def command(self, *words, **more):
        return super().command(
            *[f"{word}@{ZONES[word[0]]}" if word[1:2] == "=" else word for word in words], **more
        )


with Zoned(ZONES, heap="400m") as cluster:
    book = Book()
    for node in ZONES:
        cluster.await_(node)
    for device in DEVICES:
        book.fact(device, now(), "link", {"peer": "one"})
    cluster.record(book.take())
    if CONTROL:
        await_spread(cluster, ZONES)
    for node in "abc":
        cluster.stop(node)
    time.sleep(8)
    for device in DEVICES:
        book.fact(device, now(), "link", {"peer": "two"})
    reply = cluster.call(
        "d", "POST", "/v1/records", "\n".join(map(json.dumps, book.take())).encode(), timeout=10
    )
    shards = cluster.get("d", "map")["shards"]
print(
    "shards with 1, 2 and 3 copies in east:",
    [
        sum(len(set("abc") & set(shard["nodes"])) == count for shard in shards)
        for count in (1, 2, 3)
    ],
)
print("a write 8 s after its death:", reply)
sys.exit(0 if reply["status"] == 200 else 1)
