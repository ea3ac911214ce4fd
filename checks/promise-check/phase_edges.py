"""Single cases that no random history meets: some of the known issues, and the rarer interfaces."""

import json
import re
import shutil
import socket
import struct
import subprocess
import time
from html import unescape
from random import Random
from urllib.parse import urlencode

from cluster import COMMAND, fabricwise, must
from overlaps import ROUND, Overlaps
from phase_overlaps import export_all, load, named, why
from phase_restores import back_up, restored
from phase_runbook import with_records
from phase_store import SWEEPING, listed
from quiet import DAY, Book, ask, has_expired, in_parts, need, progress, progress_after
from record import SECOND, iso, micros, now, wait_for

ANYWHERE = "0.0.0.0/0"


def healthy(pairs=2):
    """A fabric with no faults yet, and the time of its first round."""
    start = (now() - 3600 * SECOND) // (60 * SECOND) * 60 * SECOND
    return Overlaps(Random(0), [], pairs, True, False, False, began=start - ROUND), start


def acl(switch, dst, action="deny", priority=100, src=ANYWHERE):
    return {"switch": switch, "priority": priority, "src": src, "dst": dst, "action": action}


def commit(fabric, t, **lines):
    """Changes lines of the first pair, and returns the first one's id."""
    fabric.script.t, known = t, len(fabric.changes)
    fabric.commit(fabric.pairs[0], lines)
    return list(fabric.changes)[known]


def serve(part, fabric):
    cluster = part.deploy("a").up()
    load(cluster, fabric)
    return cluster


def narrow_permit(part):
    """Only the named working flow shows the permit that should have covered the failing one."""
    fabric, t = healthy(0)
    fabric.add_pair(
        default=acl("tor-2", "10.0.2.0/24", priority=1),
        clients=acl("tor-2", "10.0.2.0/24", "permit", src="10.0.3.0/24"),
        back={
            "switch": "tor-3",
            "table": "main",
            "dst": ANYWHERE,
            "action": "next",
            "via": "tor-2",
        },
    )
    for device, relation, key, value in (
        ("inventory", "rack", {"rack": 3, "prefix": "10.0.3.0/24"}, {"switch": "tor-3"}),
        ("tor-3", "attached", {"prefix": "10.0.3.0/24"}, {}),
        ("tor-3", "link", {"peer": "tor-2"}, {}),
        ("tor-2", "link", {"peer": "tor-3"}, {}),
    ):
        fabric.script.add(device, "insert", relation, key, value, source="inventory")
    cluster, window = serve(part, fabric), {"since": iso(t), "until": iso(t + ROUND)}
    got = [
        sorted(fabric.changes[cause][0] for cause in named(answer))
        for working in ({}, {"working_src": 3, "working_dst": 2})
        for answer in [ask(cluster, "a", "why", src=1, dst=2, **window, **working)]
    ]
    what = "the causes without a named working flow, and with it"
    part.fact("P84", what, [["default"], ["clients", "default"]], got)


def outage_after_a_quarantine(part):
    """One host is shut off, and later its whole rack. Both go on."""
    fabric, t = healthy()
    commit(fabric, t, host=acl("tor-2", "10.0.2.7/32"))
    commit(fabric, t + ROUND, rack=acl("tor-1", "10.0.2.0/24"))
    answer = why(serve(part, fabric), "a", (fabric.pairs[0], t - SECOND, t + 2 * ROUND))
    loss = answer["loss"]
    rounds = [loss.get(time) and (micros(loss[time]) - t) // ROUND for time in ("began", "grew")]
    claim = "a loss that grew: complete, its share, and the rounds in which it began and grew"
    part.fact("P21", claim, [True, 1, [0, 1]], [answer["complete"], loss["share"], rounds])


def repair_of_two_prefixes(part):
    """One commit denies both prefixes of a rack, and one takes that back."""
    fabric, t = healthy()
    pair = fabric.pairs[1]
    lines = {prefix: acl(pair.tors[1], prefix) for prefix in pair.prefixes[pair.dst]}
    for at, change in ((t, lines), (t + ROUND, dict.fromkeys(lines))):
        fabric.script.t = at
        fabric.commit(pair, change)
    answer = why(serve(part, fabric), "a", (pair, t - SECOND, t + 2 * ROUND))
    got = [answer["complete"], answer["loss"]["share"], len(answer["causes"])]
    part.fact("P21", "an outage of two prefixes: complete, share and causes", [True, 1, 2], got)


def removed_with_host_bits(part):
    """A deny is removed in another spelling of its prefix, before the window."""
    fabric, t = healthy()
    commit(fabric, t, rack=acl("tor-2", "10.0.2.0/24"))
    commit(fabric, t + ROUND, rack=None)
    fabric.script.streams["tor-2"][-1].line["key"]["dst"] = "10.0.2.1/24"
    answer = why(serve(part, fabric), "a", (fabric.pairs[0], t + 2 * ROUND, t + 3 * ROUND))
    wrong = answer["complete"] and answer["verdict"] != "no_fault" and answer["verdict"]
    part.fact("P21", "a verdict about a deny that was removed with host bits set", False, wrong)


def before_recording(part):
    fabric, t = healthy()
    cluster, early = serve(part, fabric), iso(t - 10 * ROUND)
    key = {"device": "tor-1", "relation": "link", "key": {"peer": "spine-0-0"}}
    answers = {
        "explain": ask(cluster, "a", "explain", **key, at=early),
        "tuples": ask(cluster, "a", "tuples", **key, until=early),
        "why": ask(cluster, "a", "why", src=1, dst=2, until=early),
        "losses": ask(cluster, "a", "losses", until=early),
    }
    whole = [route for route, answer in answers.items() if answer.get("complete")]
    part.fact(["P10", "P50", "P52"], "complete answers about time before recording", [], whole)


def progress_after_two_lost_disks(part):
    """A JSON writer's record is lost with two disks, and the writer sends its next mark."""
    cluster, book = with_records(part, "abc")
    t = now() - 60 * SECOND
    book.save([book.line("feed", t, {"k": 1}), progress("feed", t + SECOND)])
    time.sleep(2)
    cluster.stop("c")
    book.save([book.line("feed", t + 2 * SECOND, {"k": 2})])
    cluster.stop("a", "b")
    for name in "ab":
        shutil.rmtree(cluster.data(name))
    cluster.up()
    wait_for(lambda: book.post([book.progress("feed", now())]), 10)
    wrong = [n for n in "abc" if listed(cluster, n, "feed", until=t + 3 * SECOND) == ["feed/1/1"]]
    part.fact(["P14", "P65", "P67"], "nodes whose mark passes a feed's lost record", [], wrong)


def expired_ids_in_a_copy(part):
    cluster = part.deploy("b", settings=SWEEPING).up()
    book, old = Book(cluster), now() - 20 * DAY
    book.save([book.line("app", old + n, {}, {"n": n}, incarnation=n) for n in range(1, 9)])
    book.save([book.progress("app", now(), 8)])
    need(lambda: has_expired(cluster, "b", "app/3/1"), "a sweep")
    copies = {"an exported": part.deploy("y", "copy").up()}
    Book(copies["an exported"]).save(export_all(cluster, "app"))
    copies["a restored"] = restored(part, back_up(part, cluster), "z").up()
    for kind, copy in copies.items():
        other = Book(copy)
        other.post([other.line("app", old + 3, {}, {"n": "other"}, incarnation=3)])
        shown = "other" in json.dumps(ask(copy, *copy.processes, "explain", id="app/3/1"))
        part.fact("P6", f"an expired id shows other content in {kind} copy", False, shown)


def odd_names(part):
    """Names that a path, a query or a pattern would read otherwise."""
    cluster = part.deploy("a").up()
    book, t = Book(cluster), now() - 60 * SECOND
    names = ["..", ".", "a..b", "a b", " a", "a+b", "%2e", "a&b=c", "#?", "*", "a\\b", "-x", "@a"]
    names += ["é", "e\u0301", "É", "🙂" * 60, "x" * 255, "null", "1"]
    for name in names:
        book.save([book.line(name, t, {"name": name}), progress(name, t + SECOND)])
    book.audit("P1", "devices with odd names are exported")
    failed = [n for n in names if cluster.run("export", f"--device={n}")[1].count('"seq"') != 1]
    part.fact("P49", "odd names that the export command fails on", [], failed)
    wrong = [n for n in names if ask(cluster, "a", "explain", id=f"{n}/1/1").get("complete") != 1]
    part.fact("P10", "odd names that explain fails on", [], wrong)
    book.cluster = restored(part, back_up(part, cluster), "z").up()
    book.audit("P40", "devices with odd names are restored")


def down_beside_serve(part):
    cluster = part.deploy("a").up()
    code = cluster.run("cluster", "down")[0]
    stopped = wait_for(cluster.ended, 3)
    part.fact("P46", "cluster down exits, if a node goes on", 0 if stopped else 1, code)


def sample(source, destination, dropped, seq):
    """An sFlow datagram of agent 192.0.2.1, with one sampled TCP packet."""
    addresses = socket.inet_aton(source) + socket.inet_aton(destination)
    packet = bytes(12) + struct.pack("!HBBHIBBH", 0x800, 0x45, 0, 42, 0, 64, 6, 0) + addresses
    packet += struct.pack("!HH", 40000, 443) + bytes(18)
    header = struct.pack("!4I", 1, len(packet) + 4, 4, len(packet)) + packet
    body = struct.pack("!8I", seq, 1, 512, 512 * seq, 0, 1, 0x40000102 if dropped else 2, 1)
    body += struct.pack("!2I", 1, len(header)) + header
    agent = struct.pack("!2I", 5, 1) + socket.inet_aton("192.0.2.1")
    return agent + struct.pack("!6I", 0, seq, 1000 * seq, 1, 1, len(body)) + body


def samples(part):
    """sFlow says the opposite of the tables, for a broken pair and for a healthy one."""
    fabric, t = healthy()
    deny = commit(fabric, t, rack=acl("tor-2", "10.0.2.0/24"))
    cluster, inventory = serve(part, fabric), part.folder / "inventory"
    lines = [f"rack {rack} 10.0.{rack}.0/24 tor-{rack}" for rack in (1, 2)]
    inventory.write_text("\n".join([*lines, "switch tor-2 sflow=192.0.2.1", "switch tor-1\n"]))
    part.job("sflow", COMMAND, "adapter", "sflow", inventory, "--cluster", cluster.admin)
    sender, answers, book = socket.socket(type=socket.SOCK_DGRAM), {}, Book(cluster)
    seqs = iter(range(1, 10**6))

    def shown():
        for racks, dropped in (((1, 2), False), ((2, 1), True)):
            for _ in range(20):
                datagram = sample(*(f"10.0.{rack}.9" for rack in racks), dropped, next(seqs))
                sender.sendto(datagram, ("127.0.0.1", 6343))
            book.save([progress_after(s[-1].line, now()) for s in fabric.script.streams.values()])
            answers[racks] = ask(cluster, "a", "why", src=racks[0], dst=racks[1])
        return all(a.get("complete") and a["context"]["sampled"] for a in answers.values())

    need(shown, "samples in both answers")
    got = [[a["verdict"], named(a), a["loss"] and a["loss"]["evidence"]] for a in answers.values()]
    expected = [["cause", [deny], "predicted"], ["no_fault", [], None]]
    part.fact("P85", "verdicts beside samples that contradict them", expected, got)


def page(part):
    """Readers in two time zones, at different nodes, ask about the first of two faults."""
    if not shutil.which("chromium"):
        print("  page: left out, because chromium is not installed")
        return
    fabric, t = healthy()
    commit(fabric, t + 70 * SECOND, first=acl("tor-2", "10.0.2.0/24"))
    commit(fabric, t + 100 * SECOND, first=None)
    commit(fabric, t + 200 * SECOND, second=acl("tor-1", "10.0.2.0/24"))
    cluster = part.deploy("abc", heap=256).up()
    load(cluster, fabric)

    def visit(node, zone, query):
        link = json.loads(must("ui", "--json", "--node", node, "--cluster", cluster.admin))["url"]
        flags = ["--headless", "--no-sandbox", "--ignore-certificate-errors", "--dump-dom"]
        flags += [
            "--virtual-time-budget=1200",
            f"--user-data-dir={part.folder / f'host-at-{node}'}",
        ]
        url = f"https://{cluster.addresses[node]}/?{query}#{link.split('#')[1]}"
        command = ["env", f"TZ={zone}", "chromium", *flags, url]
        html = subprocess.run(command, capture_output=True, text=True, timeout=90).stdout
        (part.folder / f"{node}.html").write_text(html)
        need(lambda: 'aria-label="Verdict"' in html, "a verdict on the page", 0)
        heading = re.search(r'(?s)aria-label="Verdict".*?<h1.*?</h1>', html)[0]
        return unescape(html), re.findall(r"1\.conf:(\d+)", re.sub("<.*?>", "", heading))

    since, until = t + 60 * SECOND, t + 180 * SECOND
    typed = {"src": 1, "dst": 2, "when": f"{iso(since)[11:16]} to {iso(until)[11:16]}"}
    first = [str(fabric.numbers["first"])]
    html, blamed = visit("a", "Asia/Kolkata", urlencode(typed))
    part.fact("P86", "the line that the page blames for a typed time", first, blamed)
    ends = [re.search(rf'[?&]{end}=([^&"]+)', html)[1] for end in ("since", "until")]
    got = [micros(end.replace("%3A", ":")) for end in ends]
    part.fact("P86", "the window in the page's links", [since, until], got)
    cluster.stop("a")
    blamed = visit("b", "America/Denver", f"src=1&dst=2&since={ends[0]}&until={ends[1]}")[1]
    part.fact("P86", "the line that a colleague sees for that window", first, blamed)


def secrets_below_their_keyword(part):
    cluster, folder = part.deploy("a").up(), part.folder / "configs"
    forms = [
        "password:\n  {}",
        "password = \\\n{}",
        'password = """\n{}\n"""',
        'password = r"""\n{}\n"""',
        "<password>\n{}\n</password>",
        '<password type="plain">\n{}\n</password>',
        "<credentials>\n<user>bob</user>\n<pin>{}</pin>\n</credentials>",
        'secrets = [\n"ab]cd",\n"{}"\n]',
        "password => [\n{}\n]",
        "secret web {{\n{}\n}}",
        "password = trimspace(<<EOT\n{}\nEOT\n)",
        "cat > /etc/key <<EOF\n{}\nEOF",
    ]
    folder.mkdir()
    for number, form in enumerate(forms):
        (folder / f"{number}.conf").write_text(form.format(f"hunter{number}x") + "\n")
    options = ["--no-secrets-in", "*.conf", "--mask-key", part.folder / "mask.key"]
    part.job("config", COMMAND, "adapter", "config", folder, *options, "--cluster", cluster.admin)

    def files():
        lines = ask(cluster, "a", "tuples", device="config", relation="line").get("records", [])
        return {line["key"]["file"] for line in lines}

    need(lambda: len(files()) == len(forms), "every file")
    time.sleep(2)
    recorded = fabricwise("export", "--device", "config", "--cluster", cluster.admin)[1]
    clear = [form for number, form in enumerate(forms) if f"hunter{number}x" in recorded]
    part.fact("P59", "secrets below their keyword that were recorded", [], clear)


def edges(run):
    cases = narrow_permit, outage_after_a_quarantine, removed_with_host_bits, before_recording
    cases += repair_of_two_prefixes, progress_after_two_lost_disks, expired_ids_in_a_copy
    in_parts(run, *cases)


def interfaces(run):
    in_parts(run, samples, page, secrets_below_their_keyword, odd_names, down_beside_serve)
