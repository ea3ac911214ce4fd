#!/usr/bin/env python3
# Trigger: `adapter sflow` is paused while tor-2 samples 40 of a pair's packets. A deny on tor-1 then stops the pair. 8 s later the adapter goes on.
# Expected (P65; traffic.md, sFlow; adapters.md, Gaps): the samples keep their time, or are left out. None lies in a window that begins 7 s after the deny.
# Got: they are dated at the waking, so a complete answer says that 20,480 packets reached tor-2 during the total outage, "the last at" 8 s into it.
# Control: no pause.
import signal
import socket
import struct
import time

from clients_lib import *


def check():
    cluster, seqs, began = Cluster(), {}, time.time() - 60

    def insert(device, relation, key, value, source="inventory", at=began):
        seqs[device] = seqs.get(device, 0) + 1
        cluster.record(
            [
                dict(
                    device=device,
                    incarnation=1,
                    seq=seqs[device],
                    time=stamp(at),
                    op="insert",
                    relation=relation,
                    key=key,
                    value=value,
                    source=source,
                )
            ]
        )

    def why(**window):
        cluster.record(
            [
                dict(device=device, incarnation=1, time=stamp(time.time()), op="progress")
                for device in seqs
            ]
        )
        return cluster.get("/v1/why", src=1, dst=2, **window)[1]

    for a, b in ((1, 2), (2, 1)):
        insert("inventory", "rack", dict(rack=a, prefix=f"10.0.{a}.0/24"), dict(switch=f"tor-{a}"))
        insert(f"tor-{a}", "attached", dict(prefix=f"10.0.{a}.0/24"), {})
        insert(f"tor-{a}", "link", dict(peer=f"tor-{b}"), {})
        insert(
            f"tor-{a}",
            "route",
            dict(table="main", dst=f"10.0.{a}.0/24", name="s"),
            dict(action="local", via=""),
        )
        insert(
            f"tor-{a}",
            "route",
            dict(table="main", dst=f"10.0.{b}.0/24", name="s"),
            dict(action="next", via=f"tor-{b}"),
        )
    with open(f"{WORK}/inventory", "w") as file:
        file.write(
            "rack 1 10.0.1.0/24 tor-1\nrack 2 10.0.2.0/24 tor-2\nswitch tor-2 sflow=192.0.2.2\n"
        )
    port = free_port()
    adapter = start(
        [
            f"{ROOT}/fabricwise",
            "adapter",
            "sflow",
            f"{WORK}/inventory",
            "--port",
            str(port),
            "--cluster",
            cluster.folder,
        ]
    )
    packet = struct.pack(
        ">BBHHHBBH4s4sHH",
        0x45,
        0,
        100,
        1,
        0,
        64,
        6,
        0,
        socket.inet_aton("10.0.1.5"),
        socket.inet_aton("10.0.2.5"),
        1,
        443,
    )
    header = struct.pack(">IIII", 11, 100, 0, len(packet)) + packet
    sample = struct.pack(">10I", 1, 1, 512, 1, 0, 1, 2, 1, 1, len(header)) + header
    datagram = (
        struct.pack(">II4s6I", 5, 1, socket.inet_aton("192.0.2.2"), 0, 1, 1, 1, 1, len(sample))
        + sample
    )

    def send():
        return socket.socket(type=socket.SOCK_DGRAM).sendto(datagram, ("127.0.0.1", port))

    until(lambda: send() and why()["context"]["sampled"], 60, "a first sample")
    time.sleep(3)
    if not CONTROL:
        adapter.send_signal(signal.SIGSTOP)
    for _ in range(40):
        send()
    time.sleep(1)
    denied = time.time()
    insert(
        "tor-1",
        "acl",
        dict(name="x", priority=1, src="0.0.0.0/0", dst="10.0.2.0/24", port=0),
        dict(action="deny"),
        dict(file="acl.conf", line=1),
        denied,
    )
    time.sleep(8)
    adapter.send_signal(signal.SIGCONT)
    time.sleep(5)
    answer = why(since=stamp(denied + 7))
    need(answer["verdict"] == "cause", answer)
    gaps = [line for line in cluster.export("samples") if line["op"] == "gap"]
    sampled = answer["context"]["sampled"]
    return (
        bool(sampled),
        f"denied at {stamp(denied)}; from 7 s later, complete={answer['complete']}, sampled={sampled}; `samples` has {len(gaps)} gaps",
    )


main(check)
