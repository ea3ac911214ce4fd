#!/usr/bin/env python3
# Trigger: a and b, of the zone east, are frozen with their clocks for 32 s, so that c closes their connections. c, of the zone west,
#   runs all along. Requests for `status` come as they resume. It shows when c takes over 0.5 s to answer them again, which on busy
#   cores happens by itself. To make it steady, c is paused for 1.5 s at the thaw; --unaided leaves that out.
# Expected (P92, P12; docs/replication.md, Cluster time): 503, or a status as of now. "A node of another zone vouches for the time."
# Got: 200, with no fabricwise-cut-off, as of the freeze.
# --control: the freeze lasts 6 s, and c is not paused. It needs a C compiler, for the outside check's false clocks.
from pathlib import Path

from operator_lib import *

sys.path.append(ROOT + "/checks/promises")
from machine import Machine


def main():
    cluster, stale = Cluster("prod", zones=dict(a="east", b="east", c="west")), []
    cluster.managed = False
    (east := Path(WORK, "east")).mkdir()
    cluster.start("c")
    ENV.update((machine := Machine(east)).environment())
    cluster.up().ready()

    def ask(name, until):
        while time.time() < until:
            link = http.client.HTTPSConnection(
                "127.0.0.1", cluster.ports[name], context=cluster.tls, timeout=20
            )
            try:
                while time.time() < until:
                    asked = time.time()
                    link.request("GET", "/v1/status")
                    reply = link.getresponse()
                    status = json.loads(reply.read())
                    if (
                        reply.status == 200
                        and not reply.getheader("fabricwise-cut-off")
                        and seconds(status["time"]) < asked - 3
                    ):
                        lagging = [each["lagging"] for each in status["devices"]]
                        stale.append(
                            f"{name}: {asked - seconds(status['time']):.0f} s old, complete {status['complete']}, lagging {lagging}"
                        )
                    time.sleep(0.02)
            except (OSError, http.client.HTTPException):
                time.sleep(0.02)

    def ask_all(limit):
        threads = [
            threading.Thread(target=ask, args=(name, time.time() + limit)) for name in "aaabbb"
        ]
        for thread in threads:
            thread.start()
        return threads

    for _ in range(1 if CONTROL else 3):
        for thread in ask_all(2):
            thread.join()
        cluster.record(
            [dict(device=f"d{time.time_ns()}", incarnation=1, seq=1, time=iso(), op="restated")]
        )
        for name in "ab":
            cluster.send(name, signal.SIGSTOP)
        time.sleep(0.3)
        began = time.time()
        time.sleep(6 if CONTROL else 32)
        threads = ask_all(4)
        time.sleep(0.3)
        lost = int((time.time() - began) * 1e9)
        machine._nanos[0] -= lost
        machine._nanos[1] -= lost
        if not CONTROL and "--unaided" not in sys.argv:
            cluster.send("c", signal.SIGSTOP)
        for name in "ab":
            cluster.send(name, signal.SIGCONT)
        time.sleep(1.5)
        cluster.send("c", signal.SIGCONT)
        for thread in threads:
            thread.join()
        if stale:
            break
        machine.set_wall_clock(0)
        time.sleep(8)
    return bool(stale), f"{len(stale)} replies were old and unmarked: {stale[:3]}"


run(main)
