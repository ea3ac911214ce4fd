#!/usr/bin/env python3
# Trigger: two clusters, `test` and `prod`, share an operator's authority (`init --ca`) and a host. While prod's node there is down, a
#   stand-in server listens on its port, with the certificate of test's node. An operator records into prod.
# Expected (P165; security.md: "A certificate grants rights only in the cluster whose id it names, so clusters can share an operator's
#   authority"): the command refuses that server, and sends it nothing.
# Got: clients never look at the cluster that a server's certificate names. The stand-in gets the records, and `record` reports them
#   as acknowledged. `credential rotate` then sends it the private key of prod's node.
# --control: each cluster has its own authority.
import http.server

from operator_lib import *


def main():
    subprocess.run(
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.crt -subj /CN=operator -days 900 && cat ca.crt ca.key > ca.pem",
        shell=True,
        check=True,
        capture_output=True,
        cwd=WORK,
    )
    options = () if CONTROL else ("--ca", WORK + "/ca.pem")
    prod, test, received = (
        Cluster("prod", "a", options=options),
        Cluster("test", "t", options=options),
        {},
    )

    class StandIn(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            body = received[self.path.split("?")[0]] = self.rfile.read(
                int(self.headers.get("content-length", 0))
            )
            reply = json.dumps(
                {"acknowledged": len(body.splitlines())}
                if "records" in self.path
                else {"serials": []}
            ).encode()
            self.send_response(200)
            self.send_header("content-type", "application/json")
            self.send_header("content-length", len(reply))
            self.end_headers()
            self.wfile.write(reply)

        def log_message(self, *_):
            pass

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(test.host("t") + "/t/credential.pem")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", prod.ports["a"]), StandIn)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    status, out, err = prod.fw("record", "example/records.jsonl", check=False, timeout=60)
    say("record:", status, (out + err).strip())
    prod.fw("credential", "rotate", "a", check=False, timeout=60)
    got_key = b"PRIVATE KEY" in received.get("/v1/nodes/credential", b"")
    return (
        bool(received),
        "`record` exits {}; the other cluster's certificate was sent {}, {} the private key of prod's node".format(
            status, sorted(received), "with" if got_key else "without"
        ),
    )


run(main)
