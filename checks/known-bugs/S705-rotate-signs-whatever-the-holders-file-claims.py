#!/usr/bin/env python3
# Trigger: in a device credential for 'tor-7*', in the folder that its holder owns, the pattern is edited to stars, which breaks
#   the signature. The operator then runs the routine `credential rotate NAME --out DIR`.
# Expected: the command refuses a certificate that this authority did not issue, or renews the rights that it did issue (P43).
# Got: it copies the rights from the file unchecked, and signs them. The holder can now write every device, the inventory included.
# --control: the file is not edited.
import base64
import re

from operator_lib import *


def main():
    cluster = Cluster("prod", "a").up()
    holder = WORK + "/pod-7"
    cluster.fw(
        "credential", "issue", "pod-7", "--role", "device", "--devices", "tor-7*", "--out", holder
    )
    line = {
        "device": "inventory",
        "incarnation": 1,
        "seq": 1,
        "time": iso(),
        "op": "insert",
        "relation": "r",
        "key": {},
        "value": {},
    }

    def write():
        return cluster.call("a", "/v1/records", json.dumps(line).encode(), tls=tls_of(holder))[0]

    if write() not in (403, 422):
        raise SetupFailed("the write was not refused at first")
    if not CONTROL:
        text = open(holder + "/credential.pem").read()
        body = re.search(r"BEGIN CERTIFICATE-----\n(.*?)-----END", text, re.S).group(1)
        edited = base64.b64decode(body).replace(b"device:tor-7*", b"device:******")
        with open(holder + "/credential.pem", "w") as file:
            file.write(text.replace(body, base64.encodebytes(edited).decode()))
        if write() == 200:
            return True, "the node accepts a certificate with a broken signature"
    code = cluster.fw("credential", "rotate", "pod-7", "--out", holder, check=False)[0]
    status = write()
    return (
        status == 200,
        "`credential rotate` exits %d, and pod-7's write to `inventory` then gets status %d"
        % (code, status),
    )


run(main)
