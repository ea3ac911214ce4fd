#!/usr/bin/env python3
# Trigger: a body of 17 MiB is posted to /v1/records with urllib, as in "Recording from Python" of docs/api.md.
# Expected (P48, P160; limits.md: "refused, with the limit in the message"): status 413.
# Got: the node closes the connection while the body is still being sent, so the client sees only a broken
#   connection, which it cannot tell from a node that died and would send again for ever.
# Control: the body has 15 MiB, and gets status 200.
import ssl
import urllib.error
import urllib.request

from clients_lib import *


def check():
    cluster = Cluster()
    tls = ssl.create_default_context(cafile=f"{cluster.folder}/ca.pem")
    tls.load_cert_chain(f"{cluster.folder}/credential.pem")
    body = "\n".join(
        json.dumps(
            {
                "device": "py",
                "incarnation": 1,
                "seq": seq + 1,
                "time": "2026-01-04T10:00:00Z",
                "op": "insert",
                "relation": "r",
                "key": {"n": seq},
                "value": {"text": "x" * 65400},
            }
        )
        for seq in range(16 * (15 if CONTROL else 17))
    ).encode()
    outcomes = []
    for _ in range(5):
        try:
            outcomes.append(
                urllib.request.build_opener(
                    urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
                )
                .open(f"https://127.0.0.1:{cluster.ports['a']}/v1/records", body, timeout=60)
                .status
            )
        except urllib.error.HTTPError as refusal:
            outcomes.append(refusal.code)
        except OSError as failure:
            outcomes.append(type(getattr(failure, "reason", failure)).__name__)
    return set(outcomes) != {
        200 if CONTROL else 413
    }, f"five posts of {len(body)} bytes gave {outcomes}"


main(check)
