#!/usr/bin/env python3
"""`--when 'yesterday 10:15-10:24'` is read as 10:15 in the zone -10:24, so the complete answer is about half an hour at 20:39 the day
before, and misses a change at 10:20. `10:15-10:24` alone is a window. With --control the ends are joined by ' to '."""

import http.client
import json
import os
import random
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime
from urllib.parse import urlencode

FW = os.path.abspath("fabricwise")
CONTROL = "--control" in sys.argv
WORK = tempfile.mkdtemp(prefix="fw-")
ADMIN = WORK + "/prod"
JOBS, NODES, PORTS = [], {}, {}
os.environ["FABRICWISE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"


def stamp(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def free_port():
    while True:
        port = random.randrange(10000, 32000)
        with socket.socket() as probe:
            if port not in PORTS.values() and probe.connect_ex(("127.0.0.1", port)) != 0:
                return port


def fw(*words, timeout=100, **more):
    return subprocess.run(
        [FW, *words, "--cluster", ADMIN], capture_output=True, text=True, timeout=timeout, **more
    )


def spawn(name, command, **more):
    with open(f"{WORK}/{name}.log", "a") as log:
        JOBS.append(subprocess.Popen(command, **{"stdout": log, "stderr": log, **more}))
    return JOBS[-1]


def log_of(name):
    with open(f"{WORK}/{name}.log", errors="replace") as log:
        return log.read()


def until(test, seconds):
    end = time.time() + seconds
    while not (met := test()) and time.time() < end:
        time.sleep(0.2)
    return met


def need(met, what):
    if not met:
        raise RuntimeError(what)
    return met


def call(node, path, body=None, host="127.0.0.1", timeout=30, **query):
    """The status and the reply; status 0 if there was none."""
    context = ssl.create_default_context(cafile=ADMIN + "/ca.pem")
    context.load_cert_chain(ADMIN + "/credential.pem")
    context.check_hostname = False
    link = http.client.HTTPSConnection(host, PORTS[node], context=context, timeout=timeout)
    try:
        link.request(
            "GET" if body is None else "POST",
            path + ("?" + urlencode(query) if query else ""),
            body,
        )
        reply = link.getresponse()
        text = reply.read()
        return reply.status, json.loads(text) if text[:1] == b"{" else text.decode(errors="replace")
    except (OSError, http.client.HTTPException) as failure:
        return 0, repr(failure)
    finally:
        link.close()


def init(names="abc"):
    for name in names:
        PORTS[name] = free_port()
    fw("init", *(f"{name}=127.0.0.1:{port}" for name, port in PORTS.items())).check_returncode()


def serve(name, listen="127.0.0.1"):
    NODES[name] = spawn(
        name, [FW, "serve", "--listen", listen, "--cluster", f"{ADMIN}/hosts/{name}"]
    )


def await_ready():
    need(
        until(lambda: all(call(name, "/ready", timeout=2)[0] == 200 for name in PORTS), 120),
        "the cluster did not start",
    )


def cluster(names="abc"):
    init(names)
    for name in names:
        serve(name)
    await_ready()


def run(check):
    """`check` returns whether all is well, what was expected and what came."""
    try:
        good, expected, got = check()
        last, code = f"expected: {expected}; got: {got}", 0 if good else 1
    except Exception as failure:
        last, code = f"set-up failed: {failure!r}", 2
    finally:
        for process in JOBS:
            process.kill()
            process.wait()
        shutil.rmtree(WORK, ignore_errors=True)
    print(last, flush=True)
    os._exit(code)


def check():
    cluster("a")
    now = time.time()
    at = now // 86400 * 86400 - 86400 + 10 * 3600 + 20 * 60
    line = dict(device="config", incarnation=1, op="insert", relation="deny")
    lines = [
        line
        | dict(
            seq=seq,
            time=stamp(moment),
            key=dict(name=str(seq)),
            source=dict(file="acl.conf", line=seq),
        )
        for seq, moment in ((1, at - 2 * 86400), (2, at))
    ]
    lines.append(dict(device="config", incarnation=1, op="progress", time=stamp(now - 1)))
    need(call("a", "/v1/records", "\n".join(map(json.dumps, lines)))[0] == 200, "not recorded")
    done = fw(
        "changes", "--when", "yesterday 10:15 to 10:24" if CONTROL else "yesterday 10:15-10:24"
    )
    return (
        done.returncode == 2 or "acl.conf:2" in done.stdout,
        "yesterday's change at 10:20, or a refusal",
        f"exit {done.returncode}, {done.stdout.strip()}",
    )


run(check)
