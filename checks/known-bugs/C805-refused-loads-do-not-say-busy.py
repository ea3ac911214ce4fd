#!/usr/bin/env python3
# Trigger: 40 writers post JSON Lines to one node at once, for 8 s, so that its queue of loads overflows.
# Expected (P100; api.md, status 503): an overloaded node's 503 has the headers `Retry-After` and `fabricwise-busy`.
# Got: no such 503 has either, and `status` shows no overload afterwards.
# Control: two writers.
from clients_lib import *


def check():
    cluster = Cluster()
    tls = ssl.create_default_context(cafile=f"{cluster.folder}/ca.pem")
    tls.load_cert_chain(f"{cluster.folder}/credential.pem")
    now, end, refusals = stamp(time.time() - 1), time.time() + 8, []

    def write(device):
        body = "\n".join(
            json.dumps(
                {
                    "device": device,
                    "incarnation": 1,
                    "seq": n + 1,
                    "time": now,
                    "op": "insert",
                    "relation": "entry",
                    "key": {"k": n},
                    "value": {},
                }
            )
            for n in range(3000)
        )
        connection = http.client.HTTPSConnection(
            "127.0.0.1", cluster.ports["a"], context=tls, timeout=70
        )
        while time.time() < end:
            connection.request("POST", "/v1/records", body)
            reply = connection.getresponse()
            reply.read()
            if reply.status == 503:
                refusals.append(
                    reply.getheader("Retry-After") is not None
                    and reply.getheader("fabricwise-busy") is not None
                )

    writers = [
        threading.Thread(target=write, args=(f"writer-{n}",)) for n in range(2 if CONTROL else 40)
    ]
    for step in (threading.Thread.start, threading.Thread.join):
        for writer in writers:
            step(writer)
    need(CONTROL or refusals, "nothing was refused")
    print("status:", cluster.get("/v1/status")[1]["nodes"])
    return (
        False in refusals,
        f"{refusals.count(False)} of {len(refusals)} refusals lack Retry-After or fabricwise-busy",
    )


main(check)
