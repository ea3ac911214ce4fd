#!/usr/bin/env python3
# Trigger: ordinary mistakes with curl: a percent sign that is not escaped, a GET of a route that takes POST, and the reverse.
# Expected (P160: every error is openapi.yaml's Problem; api.md: "400 The request is wrong; `error` says how"): JSON with `error`.
# Got: the HTTP library's plain text, "Status: 400 / Description: Invalid request path", and status 405, which api.md lacks.
# Control: an unknown parameter and an unknown route.
from clients_lib import *


def check():
    cluster = Cluster()
    replies = (
        [cluster.get("/v1/changes?autor=x"), cluster.get("/v1/nothing")]
        if CONTROL
        else [
            cluster.get("/v1/changes?file=50%.conf"),
            cluster.get("/v1/records"),
            cluster.post("/v1/why", b""),
        ]
    )
    wrong = [reply for reply in replies if not isinstance(reply[1], dict)]
    return bool(wrong), f"{len(wrong)} of {len(replies)} errors are not JSON: {wrong}"


main(check)
