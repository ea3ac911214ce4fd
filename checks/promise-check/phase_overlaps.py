"""Questions about faults that overlap: asked at first, after sweeps, and in two kinds of copy."""

import json
import random
import time
from bisect import bisect
from collections import defaultdict
from fnmatch import fnmatch
from itertools import combinations

from overlaps import APP, MONITOR, ROUND, Overlaps
from phase_restores import back_up, restored
from phase_store import SWEEPING
from quiet import DAY, Book, ask, in_parts, need, progress_after
from record import SECOND, iso, micros, now

PAIRS, OLD_ROUNDS, YOUNG_ROUNDS, QUESTIONS = 8, 16, 4, 12


class Findings:
    """Gathers the cases of each claim into one fact."""

    def __init__(self, part):
        self.part, self.cases = part, defaultdict(list)

    def note(self, promise, claim, problem, case):
        self.cases[promise, claim].append(problem and f"{case}: {problem}")

    def close(self):
        for (promise, claim), cases in self.cases.items():
            wrong = [case for case in cases if case]
            self.part.run.record.add("cases", claim=claim, wrong=wrong)
            what = f"{claim} ({self.part.name}: {len(wrong)} wrong of {len(cases)})"
            self.part.fact(promise, what, [], wrong[:2])
        self.cases.clear()


def lines_of(device, stream):
    """With a last mark for each incarnation that ends."""
    lines = [entry.line for entry in stream]
    for before, after in zip(stream, stream[1:], strict=False):
        if after.line["incarnation"] != before.line["incarnation"]:
            mark = progress_after(before.line, after.t - 1)
            lines.insert(lines.index(after.line), mark)
    return lines


def load(cluster, fabric):
    book, script = Book(cluster), fabric.script
    for device, stream in script.streams.items():
        book.save(lines_of(device, stream))
    book.save([progress_after(stream[-1].line, now()) for stream in script.streams.values()])


def why(cluster, node, question):
    pair, since, until = question
    return ask(cluster, node, "why", src=pair.src, dst=pair.dst, since=iso(since), until=iso(until))


def named(answer):
    return sorted(cause["vertex"] for cause in answer["causes"])


def outages(lost, during):
    """Each header that is lost after one of these steps, with the range of its unbroken loss."""
    headers, found = [{flow[:2] for flow in flows} for flows in lost] + [set()], {}
    for step in during:
        for header in headers[step]:
            arrives = [n for n, gone in enumerate(headers) if header not in gone]
            place = bisect(arrives, step)
            found[header] = range(arrives[place - 1] + 1, arrives[place])
    return found


def last_end(pair, lost, repaired, first):
    """Leaves out outages that were total before the window and the newest outage began."""
    before = min(first, max(span.start for span in repaired.values()) - 1)
    return max(
        span.stop
        for header, span in repaired.items()
        if before not in span or any((*header, spine) not in lost[before] for spine in pair.spines)
    )


def is_during(step, text):
    return step.began <= (micros(text) or 0) <= step.ended


def judge_why(fabric, question, answer, swept):
    """Yields claims, each with its problem if it has one."""
    pair, since, until = question
    steps = [step for step in pair.steps if step.began < until]
    lost = [pair.lost(step.state) for step in steps]
    first = max(n for n, step in enumerate(steps) if step.began < since)
    lossy = [n for n in range(first, len(steps)) if lost[n]]
    verdict = "cause" if lossy else "no_fault"
    yield "why has the true verdict", answer["verdict"] != verdict and answer["verdict"]
    if not lossy or answer["verdict"] != "cause":
        return
    last, loss, causes = lossy[-1], answer["loss"], named(answer)
    over, spells = last + 1 < len(steps), [loss, *answer["context"]["earlier"]]
    start = max(n for n in range(last) if not lost[n]) + 1
    if over:  # it is described as it was just before its repair first lessened it
        repair = [
            n for n in range(start, last + 1) if steps[n + 1].commit == steps[last + 1].commit
        ]
        end = steps[last_end(pair, lost, outages(lost, repair), first)]
        yield "why has the true end", not is_during(end, loss["ended"]) and str(loss["ended"])
        ends = [spell["ended"] for spell in spells]
        shown = any(is_during(steps[last + 1], ended) for ended in ends)
        yield "the true end of all the pair's loss is in the answer", not shown and ends
        last = next(n for n in repair if len(lost[n + 1]) < len(lost[n]))
    else:
        yield "why has the true end", loss["ended"]
    whole = start > first  # an older loss may be set apart, as a spell of its own
    fair = [steps[min(span.start for span in outages(lost, [last]).values())]]
    if not whole:
        fair += [
            steps[max(n for n in range(last) if flow not in lost[n]) + 1] for flow in lost[last]
        ]
        fair += [steps[span.start] for span in outages(lost, [last]).values()]
    if loss["began"]:
        right = any(is_during(step, loss["began"]) for step in fair)
    else:
        right = swept and fair[0].began < now() - DAY
    yield "why has the true beginning", not right and f"{loss['began']}, not {iso(fair[0].began)}"
    if whole:
        share = len(lost[last]) / len(pair.flows)
        problem = abs(loss["share"] - share) > 1e-3 and f"{loss['share']}, not {share}"
        yield "why has the true share", problem
    worst = max(len(lost[n]) for n in lossy if n >= first) / len(pair.flows)
    if worst == 1 and not lost[first] and not (swept and since < now() - DAY):
        shares = [spell.get("total_share", spell["share"]) for spell in spells]
        yield "a total outage is in the answer", max(shares) < 0.999 and f"shares {shares}"
    strange = [cause for cause in causes if cause not in fabric.changes]
    yield "each cause is a change", strange
    if strange:
        return

    def left(undo):
        return pair.lost(fabric.undone(steps[last].state, undo))

    sets = [set(s) for size in range(len(causes) + 1) for s in combinations(causes, size)]
    best = min((left(undo) for undo in sets), key=len)
    enough = not best if whole else len(best) < len(lost[last])
    yield "undoing the causes ends the loss", not enough and f"{causes} leave {len(best)} flows"
    idle = [c for c in causes if all(left(undo) == left(undo | {c}) for undo in sets)]
    yield "no cause is innocent", idle and f"{idle} of {causes}"


def check_whys(findings, cluster, fabric, questions, promise, words, firsts=None):
    answers = []
    for number, question in enumerate(questions):
        nodes = list(cluster.processes)
        answers.append(answer := why(cluster, nodes[number % len(nodes)], question))
        case = f"why {question[0].src} {question[0].dst} {iso(question[1])} {iso(question[2])}"
        findings.note("P71", f"why is answered {words}", not answer and "no answer", case)
        if not answer.get("complete"):
            continue
        for claim, problem in judge_why(fabric, question, answer, swept=bool(firsts)):
            findings.note(promise, f"{claim} {words}", problem, case)
        if firsts and firsts[number].get("complete"):
            before, after = ([a["verdict"], named(a)] for a in (firsts[number], answer))
            problem = before != after and f"{before} became {after}"
            findings.note("P20", f"the causes are the same {words}", problem, case)
    findings.close()
    complete = sum(bool(answer.get("complete")) for answer in answers)
    need(lambda: complete, f"a complete answer {words}", 0)
    return answers


def check_changes(findings, cluster, fabric, rng, moments, promise):
    """Filtered lists, read in small pages."""
    node, changes = (
        next(iter(cluster.processes)),
        [fabric.script.entries[c] for c in fabric.changes],
    )
    for _ in range(20):
        since, until = sorted(rng.sample(moments, 2))
        by, word = rng.choice(
            [
                ("file", f"{rng.choice(fabric.pairs).src}.conf"),
                ("file", "1?.conf"),
                ("author", rng.choice(["ada", "GRACE", "adi"])),
                ("device", rng.choice([MONITOR, "moni*"])),
                ("app", APP),
            ]
        )
        expected = []
        for entry in sorted(changes, key=lambda entry: entry.t):
            source = entry.line["source"]
            matches = {
                "file": fnmatch(source.get("file", ""), f"pods/{word}"),
                "author": word.lower() in source.get("author", "").lower(),
                "device": "event" in source,
                "app": False,
            }
            expected += [entry.id] if matches[by] and since < entry.t < until else []
        query = {
            by: word,
            "since": iso(since),
            "until": iso(until),
            "limit": rng.choice([3, 7, 99]),
        }
        got, page = [], ask(cluster, node, "changes", **query)
        while page.get("complete"):
            got = [record["id"] for record in page["records"]] + got
            if not page["next"]:
                problem = got != expected and f"{sorted(set(got) ^ set(expected))[:5]} differ"
                findings.note(promise, "the pages of changes hold the window's", problem, query)
                break
            page = ask(cluster, node, "changes", before=page["next"], **query)
    findings.close()


def check_lists(findings, cluster, fabric, rng, moments):
    node = next(iter(cluster.processes))
    for _ in range(6):
        since, until = sorted(rng.sample(moments, 2))
        window = {"since": iso(since), "until": iso(until)}
        answers = {(p.src, p.dst): why(cluster, node, (p, since, until)) for p in fabric.pairs}
        answers = {racks: answer for racks, answer in answers.items() if answer.get("complete")}

        def listed(route, window=window, **more):
            """The pairs of a whole list, or None."""
            listing = ask(cluster, node, route, limit=2000, **window, **more)
            whole = listing.get("complete") and not listing["truncated"]
            return (
                {(p["racks"]["src"], p["racks"]["dst"]) for p in listing["pairs"]}
                if whole
                else None
            )

        if (got := listed("losses")) is not None:
            wrong = [r for r, answer in answers.items() if bool(answer["loss"]) != (r in got)]
            findings.note("P52", "losses agrees with why", wrong, window)
        blamed = [(racks, cause) for racks, answer in answers.items() for cause in named(answer)]
        for racks, cause in rng.sample(blamed, min(2, len(blamed))):
            if (got := listed("impact", change=cause)) is not None:
                problem = racks not in got and f"{cause} lacks {racks}"
                findings.note("P53", "impact lists a pair that blames it", problem, window)
    findings.close()


def overlapping(part, **style):
    rng, findings = random.Random(f"{part.seed} {part.name}"), Findings(part)
    old, young = ((now() - age) // ROUND * ROUND for age in (20 * DAY, 3600 * SECOND))
    starts = [old + n * ROUND for n in range(OLD_ROUNDS)]
    starts += [young + n * ROUND for n in range(YOUNG_ROUNDS)]
    fabric = Overlaps(rng, starts, PAIRS, **style)
    feed = (json.dumps(entry.line) for entry in fabric.script.entries.values())
    (part.folder / "feed.jsonl").write_text("\n".join(feed) + "\n")
    moments = [start + ROUND // 2 for start in [old - ROUND, *starts, young - ROUND]]
    recent = [moment for moment in moments if moment > young - DAY]
    questions = [
        (pair, *sorted(rng.sample(moments if n % 4 else recent, 2)))
        for pair in fabric.pairs
        for n in range(QUESTIONS)
    ]
    cluster = part.deploy("a", heap=768).up()
    load(cluster, fabric)
    firsts = check_whys(findings, cluster, fabric, questions, "P21", "of overlapping faults")
    check_changes(findings, cluster, fabric, rng, moments, "P51")
    cluster.stop("a")

    swept = part.deploy("bcd", "swept", heap=512, settings=SWEEPING).up()
    load(swept, fabric)
    check_whys(findings, swept, fabric, questions, "P34", "during sweeps", firsts)
    need(lambda: ask(swept, "b", "export", device=APP).get("incomplete") == "expired", "a sweep")
    time.sleep(5)
    check_whys(findings, swept, fabric, questions, "P34", "after sweeps", firsts)
    check_changes(findings, swept, fabric, rng, moments, "P34")
    exports = [export_all(swept, device) for device in fabric.script.streams]
    backup = back_up(part, swept)
    swept.stop(*"bcd")

    copy = part.deploy("e", "copy", heap=512).up()
    for lines in exports:
        Book(copy).save(lines)
    check_whys(findings, copy, fabric, questions, "P49", "in an exported copy", firsts)
    copy.stop("e")
    copy = restored(part, backup, "f").up()
    check_whys(findings, copy, fabric, questions, "P41", "in a restored copy", firsts)


def export_all(cluster, device):
    lines, query = [], {"device": device, "expired": "name"}
    while True:
        page = ask(cluster, "b", "export", **query)
        lines += page["lines"]
        if page["next"] is None:
            return lines
        query["from"] = page["next"]


def lists(part):
    """On four racks, since `impact` diagnoses every pair that is denied by default."""
    rng, old = random.Random(part.seed), now() - DAY
    starts = [old + n * ROUND for n in range(OLD_ROUNDS)]
    fabric = Overlaps(rng, starts, 2, declares=True, by_key=False, restarts=False)
    cluster = part.deploy("a", heap=768).up()
    load(cluster, fabric)
    check_lists(Findings(part), cluster, fabric, rng, [start + ROUND // 2 for start in starts])


def with_rules(part):
    overlapping(part, declares=True, by_key=False, restarts=False)


def by_key_with_restarts(part):
    overlapping(part, declares=True, by_key=True, restarts=True)


def without_rules(part):
    overlapping(part, declares=False, by_key=False, restarts=True)


def overlaps(run):
    in_parts(run, with_rules, lists)


def overlaps_by_key(run):
    in_parts(run, by_key_with_restarts)


def overlaps_without_rules(run):
    in_parts(run, without_rules)
