"""An operator follows the documents, and makes the usual slips, on quiet clusters."""

import json
import re
import shutil
import signal
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import faults
from client import Client
from cluster import COMMAND, fabricwise, must
from program import Program
from quiet import Book, ask, export, in_parts, need
from record import SECOND, now, wait_for


def with_records(part, names, **options):
    cluster = part.deploy(names, **options).up()
    book = Book(cluster)
    book.save(book.spread("tor"))
    time.sleep(1)
    return cluster, book


def grow(part, cluster, names):
    for name in names:
        cluster.addresses[name] = part.network.add(name)
        must("node", "add", f"{name}={cluster.addresses[name]}", "--cluster", cluster.admin)
        cluster.deploy(name)


def settle(cluster, holders, seconds=90):
    def settled():
        view = cluster.view(holders[0]).values()
        return {n["name"] for n in view if n["shards"]} == set(holders) and not any(
            n["moving"] for n in view
        )

    return wait_for(settled, seconds)


def move_to_new_nodes(part, cluster):
    """Adds d, e and f, and drains a, b and c."""
    grow(part, cluster, "def")
    for name in "abc":
        must("node", "drain", name, "--no-wait", "--cluster", cluster.admin)
    cluster.start(*"def")
    need(lambda: settle(cluster, "def"), "the shards to move", 0)


def starts_or_ends(cluster, *names):
    cluster.start(*names)
    wait_for(lambda: all(name in cluster.ended() or cluster.ready(name) for name in names), 40)
    time.sleep(3)


def swapped_disks(part):
    """After a power cut, six disks come back in another order. They are then put right."""
    cluster, book = with_records(part, "abcdef", heap=256)

    def swap():
        cluster.stop(*"abcdef")
        for one, other in zip("abc", "def", strict=True):
            cluster.data(one).rename(between := part.folder / "between")
            cluster.data(other).rename(cluster.data(one))
            between.rename(cluster.data(other))

    swap()
    starts_or_ends(cluster, *"abcdef")
    swap()
    cluster.up()
    book.audit(["P1", "P70"], "nodes that started on each other's disks lose nothing", "ad")


def damaged_map(part):
    """One bit flips in a stopped node's map, so that a shard names one node twice."""
    cluster, _ = with_records(part, "abc")
    grow(part, cluster, "d")
    cluster.stop("a", how=signal.SIGTERM)
    file = cluster.data("a") / "map.json"
    sound = file.read_text()
    need(lambda: '["a","b","c"]' in sound, "a shard on a, b and c", 0)
    for what, text in (
        ("a flipped bit in", sound.replace('["a","b","c"]', '["a","b","a"]', 1)),
        ("half of", sound[: len(sound) // 2]),
    ):
        file.write_text(text)
        starts_or_ends(cluster, "a")
        believed = not cluster.ended() and '["a","b","a"]' in cluster.client.send("a", "/v1/map")[1]
        part.fact("P70", f"a node serves with {what} map.json", False, believed)
        cluster.stop("a")


def restore_onto_old_hosts(part):
    """A grown cluster is lost. A new one is deployed over its hosts' folders, and restored."""
    old, book = with_records(part, "abc", heap=256)
    must("backup", backup := part.folder / "monday", "--cluster", old.admin)
    grow(part, old, "def")
    old.stop(*"abc")
    for name in "abc":
        shutil.rmtree(old.data(name))
    old.admin.rename(part.folder / "old-admin")
    book.cluster = new = part.deploy("abcdef", heap=256)
    with ThreadPoolExecutor() as pool:
        codes = list(
            pool.map(
                lambda name: fabricwise("restore", backup, "--cluster", new.host(name))[0], "abcdef"
            )
        )
    if not any(codes):
        starts_or_ends(new, *"abcdef")
        settle(new, "abcdef", 40)
        book.audit("P40", "a restore over the old hosts' folders has every record", "ad")


def emptied_founders(part):
    """The first nodes are drained and restarted empty, as for disks that are too small, while the
    new ones pause."""
    cluster, book = with_records(part, "abc", heap=256)
    move_to_new_nodes(part, cluster)
    wait_for(
        lambda: all(
            node["keeper"] == "no" for name, node in cluster.view("d").items() if name in "abc"
        ),
        30,
    )
    cluster.stop(*"abc", how=signal.SIGTERM)
    for old, new in zip("abc", "def", strict=True):
        faults.empty(cluster.data(old))
        cluster.signal(new, signal.SIGSTOP)
    cluster.start(*"abc")
    lines = book.spread("new")
    wait_for(lambda: book.post(lines, "a"), 20)
    status = ask(cluster, "a", "status")
    part.fact(
        "P12",
        "emptied first nodes give a complete status without the devices",
        False,
        bool(status.get("complete")) and "tor-0" not in str(status),
    )
    for name in "def":
        cluster.signal(name, signal.SIGCONT)
    time.sleep(8)
    book.audit(["P1", "P37"], "what emptied first nodes acknowledge is kept", "de")


def two_emptied_nodes(part):
    """The runbook's two lost disks, while the third node is still down."""
    cluster, book = with_records(part, "abc")
    cluster.stop(*"abc", how=signal.SIGTERM)
    for name in "ab":
        faults.empty(cluster.data(name))
    starts_or_ends(cluster, *"ab")
    status = ask(cluster, "a", "status")
    part.fact(
        "P12",
        "two emptied nodes give a complete status without the devices",
        False,
        bool(status.get("complete")) and "tor-0" not in str(status),
    )
    part.fact(
        "P40",
        "a backup of two emptied nodes succeeds",
        False,
        cluster.run("backup", part.folder / "backup", timeout=15)[0] == 0,
    )
    cluster.up("c")
    book.audit("P3", "two emptied nodes copy everything from the third")


def agent_follows(part):
    """All nodes are replaced under a running agent, and while another agent is stopped."""
    cluster, book = with_records(part, "abc", heap=256)
    for name in ("running", "stopped"):
        must(
            "credential",
            "issue",
            name,
            "--role",
            "device",
            "--devices",
            name,
            "--out",
            part.folder / name,
            "--cluster",
            cluster.admin,
        )
    running, stopped = (Program(part, part.folder / name, name) for name in ("running", "stopped"))
    grow(part, cluster, "def")
    cluster.start(*"def")
    need(lambda: settle(cluster, "abcdef"), "the shards to spread", 0)
    stopped.do("close")
    for name in "abc":
        part.fact("P38", f"node remove exits ({name})", 0, cluster.run("node", "remove", name)[0])
        cluster.stop(name)
    running.write("running", 10)
    part.fact(
        "P75", "a running agent saves after all nodes were replaced", True, running.do("flush")
    )
    known = {
        member["name"]
        for member in json.loads((part.folder / "stopped" / "map.json").read_text())["map"][
            "members"
        ]
    }
    if known & set("def"):
        opened = Program(part, part.folder / "stopped", open_timeout=20).attempt("open", "stopped")
        part.fact("P75", "an agent whose folder knows a member opens its device", 2, opened)
    book.audit("P37", "the new nodes have every record")


def name_used_again(part):
    """A node is removed while it is down, and a node at another address later gets its name."""
    cluster, book = with_records(part, "abcd", heap=256)
    cluster.stop("d")
    part.fact("P38", "node remove of a dead node exits", 0, cluster.run("node", "remove", "d")[0])
    book.save(book.spread("between"))
    shutil.rmtree(cluster.host("d"))
    cluster.addresses["d"] = part.network.add("elsewhere")
    part.network.holders["d"], first = part.network.holders["elsewhere"], part.network.holders["d"]
    try:
        must("node", "add", f"d={cluster.addresses['d']}", "--cluster", cluster.admin)
        cluster.deploy("d")
        cluster.start("d")
    finally:
        part.network.holders["d"] = first
    part.fact(
        "P38", "a node with a removed node's name gets its share", True, settle(cluster, "abcd")
    )
    cluster.stop("a")
    book.save(book.spread("after"))
    cluster.up("a")
    book.audit("P37", "every record is kept when a name is used again")


def mistyped_address(part):
    cluster, book = with_records(part, "abc")
    code = cluster.run("node", "add", "d=10.78.0.256:7170", timeout=30)[0]
    wait_for(cluster.ended, 10)
    part.fact(
        ["P37", "P48"],
        f"nodes that end after node add with a mistyped address (it exits {code})",
        [],
        cluster.ended(),
    )


def two_stops_at_once(part):
    """What `node restart a` and `node restart b` send. Then a stop while another node is down."""
    cluster, _ = with_records(part, "abc")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: cluster.client.send(name, "/v1/nodes/stop", b""), "ab"))
    time.sleep(8)
    part.fact("P73", "two nodes stop when both are asked at once", False, len(cluster.ended()) > 1)
    cluster.stop(*"abc")
    cluster.up().stop("c")
    time.sleep(2)
    part.fact(
        "P73",
        "a stop while another node is down",
        503,
        cluster.client.send("a", "/v1/nodes/stop", b"")[0],
    )


def quiet_device(part):
    """One node is down, and another restarts with its own disk."""
    cluster, book = with_records(part, "abc")
    cluster.stop("c")
    cluster.stop("a", how=signal.SIGTERM)
    cluster.start("a")
    need(lambda: cluster.ready("a"), "a to serve")
    record, mark = [book.line("tor-1", now(), {})], [book.progress("tor-2", now())]
    part.fact(
        "P81", "a record is acknowledged by the two", True, wait_for(lambda: book.post(record), 10)
    )
    part.fact(
        "P81",
        "a quiet device's progress line is acknowledged by the two",
        True,
        wait_for(lambda: book.post(mark), 10),
    )


def paused_node(part):
    """Commands pass over a node that hangs."""
    cluster, book = with_records(part, "abc")
    line = json.dumps(book.line("tor-1", now(), {}))
    cluster.signal("a", signal.SIGSTOP)
    for arguments in (
        ["record", "-"],
        ["status"],
        ["export", "--device", "tor-1"],
        ["explain", "tor-1/1/1"],
        ["node", "list"],
        ["backup", part.folder / "backup"],
    ):
        code, _, errors = cluster.run(*arguments, text=line, timeout=30)
        part.fact("P89", f"{arguments[0]} exits, with one node paused ({errors[-150:]})", 0, code)


def running_record(part):
    """A writer's credential is rotated under `record -`."""
    cluster, feed = part.deploy("abc").up(), part.folder / "feed"
    must(
        "credential",
        "issue",
        "feed",
        "--role",
        "device",
        "--devices",
        "tor-*",
        "--out",
        feed,
        "--cluster",
        cluster.admin,
    )
    book, writer = (
        Book(cluster),
        part.job(
            "record", COMMAND, "record", "-", "--cluster", feed, stdin=subprocess.PIPE, bufsize=0
        ),
    )
    for number in range(40):
        if number == 24:
            must("credential", "rotate", "feed", "--out", feed, "--cluster", cluster.admin)
            time.sleep(4)
        if writer.poll() is None:
            writer.stdin.write(
                json.dumps(book.line("tor-1", now(), {"k": number})).encode() + b"\n"
            )
            time.sleep(0.5)
    writer.stdin.close()
    part.fact(
        "P45",
        "record - after a rotation: exit code, and lines saved",
        [0, 40],
        [writer.wait(60), len([e for e in export(cluster, "a", "tor-1") if "seq" in e])],
    )


def revocation_and_a_lost_disk(part):
    """A credential stays revoked when one of three nodes, or the only one, gets an empty disk."""
    for names in ("abc", "a"):
        cluster, folder = part.deploy(names, names).up(), part.folder / f"leaver-{names}"
        must(
            "credential",
            "issue",
            "leaver",
            "--role",
            "reader",
            "--out",
            folder,
            "--cluster",
            cluster.admin,
        )
        must("credential", "revoke", "leaver", "--cluster", cluster.admin)
        cluster.stop("a")
        faults.empty(cluster.data("a"))
        cluster.up("a").run("credential", "list")
        status = Client(folder, cluster.addresses, [], cluster.record).send("a", "/v1/status")[0]
        part.fact(
            "P44",
            f"a revoked reader is served by an emptied node of {len(names)}",
            False,
            status == 200,
        )
        cluster.stop(*names)


def revocation_and_a_full_disk(part):
    cluster, folder = part.deploy("abc"), part.folder / "leaver"
    faults.small_disk(cluster, "c")
    cluster.up()
    must(
        "credential",
        "issue",
        "leaver",
        "--role",
        "reader",
        "--out",
        folder,
        "--cluster",
        cluster.admin,
    )
    leaver = Client(folder, cluster.addresses, [], cluster.record)
    with faults.filled(cluster, "c"):
        part.fact(
            "P44",
            "credential revoke exits, with one disk full",
            0,
            cluster.run("credential", "revoke", "leaver")[0],
        )
        time.sleep(10)
        part.fact(
            "P44",
            "nodes that serve a revoked reader after 10 s, with one disk full",
            [],
            [n for n in "abc" if leaver.send(n, "/v1/status")[0] == 200],
        )


def signing_in(part):
    cluster, folder = part.deploy("abc").up(), part.folder / "reader"
    must(
        "credential",
        "issue",
        "reader",
        "--role",
        "reader",
        "--out",
        folder,
        "--cluster",
        cluster.admin,
    )
    reader, browser = (
        Client(folder, cluster.addresses, [], cluster.record, file)
        for file in ("credential.pem", None)
    )
    ticket = re.search(r"[\w-]{20,}$", json.loads(reader.send("a", "/v1/links", b"")[1])["url"])[0]

    def bearer(secret, node, path, body=None):
        return browser.send(node, path, body, headers={"Authorization": f"Bearer {secret}"})

    token = json.loads(bearer(ticket, "a", "/v1/session", b"")[1])["token"]
    got = [
        bearer(token, "b", "/v1/status")[0],
        bearer(ticket, "a", "/v1/session", b"")[0] in (401, 403),
    ]
    got += [bearer(token, "a", path, b"")[0] in (401, 403) for path in ("/v1/records", "/v1/links")]
    part.fact(
        "P78",
        "a session reads on another node; a second use, a write and a new link are refused",
        [200, True, True, True],
        got,
    )
    must("credential", "revoke", "reader", "--cluster", cluster.admin)
    time.sleep(2)
    part.fact(
        "P78",
        "nodes that serve a session whose credential is revoked",
        [],
        [n for n in "abc" if bearer(token, n, "/v1/status")[0] == 200],
    )


def housekeeping(part):
    """Metrics, modes of files, control characters and settings."""
    cluster, book = with_records(part, "abc")
    book.save([book.line("odd", now() - SECOND, {"k": "\x1b[2J"})])
    out = cluster.run("explain", "odd/1/1")[1]
    part.fact(
        "P80",
        "explain prints a control character, or its escape",
        [False, True],
        ["\x1b" in out, "\\u001b" in out],
    )
    must("backup", backup := part.folder / "backup", "--cluster", cluster.admin)
    keys = [*cluster.admin.rglob("credential.pem"), cluster.admin / "authority", backup]
    part.fact(
        "P79",
        "keys and backups that others can read",
        [],
        [p.name for p in keys if stat.S_IMODE(p.stat().st_mode) & 0o077],
    )

    def metric(name):
        return sum(
            map(
                float,
                re.findall(
                    rf"(?m)^fabricwise_{name}\b.* (\S+)$", cluster.client.send("a", "/metrics")[1]
                ),
            )
        )

    cluster.stop("c")
    expected = {
        "devices_lagging": 41,
        "shards_missing_copies": 256,
        "shards_unavailable": 0,
        "ready": 1,
    }
    wait_for(lambda: all(metric(name) == value for name, value in expected.items()), 15)
    part.fact(
        "P77",
        "metrics with silent devices and a dead node",
        expected,
        {name: metric(name) for name in expected},
    )
    conf = cluster.host("c") / "fabricwise.conf"
    for setting in ("changes.agee = 3d", "changes.age = soon"):
        conf.write_text(f"\n\n{setting}\n")
        code, _, errors = fabricwise("serve", "--cluster", cluster.host("c"), timeout=20)
        part.fact(
            "P76",
            f"{setting}: exit code, and the line named ({errors[-150:]})",
            [2, True],
            [code, bool(re.search(r"(line |:)3\b", errors))],
        )


def moves(run):
    in_parts(
        run, swapped_disks, damaged_map, restore_onto_old_hosts, emptied_founders, two_emptied_nodes
    )


def replacements(run):
    in_parts(run, agent_follows, name_used_again, mistyped_address)


def runbook(run):
    cases = two_stops_at_once, quiet_device, paused_node, running_record
    in_parts(
        run,
        *cases,
        revocation_and_a_lost_disk,
        revocation_and_a_full_disk,
        signing_in,
        housekeeping,
    )
