#!/usr/bin/env python3
# Trigger: an idle node carries a busy device (5 MB/s) and ten quiet ones. Then its replies take 0.2 s longer, with no limit on bandwidth.
# Expected: every acknowledgement takes about 0.2 s longer.
# Got: the busy device's wait climbs without end, since a stream moves at most 512 KiB in each round trip.
import queue

from overload_lib import *

delay = 0


def pipe(source, sink, delayed):
    held = queue.Queue()

    def read():
        try:
            while data := source.recv(1 << 20):
                held.put((time.time() + delay * delayed, data))
        except OSError:
            pass
        held.put((0, b""))

    def write():
        try:
            while (item := held.get())[1]:
                time.sleep(max(0, item[0] - time.time()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for part in read, write:
        threading.Thread(target=part, daemon=True).start()


def relay(front, port):
    while True:
        client = front.accept()[0]
        try:
            node = socket.create_connection(("127.0.0.2", port))
        except OSError:
            client.close()
            continue
        pipe(client, node, False)
        pipe(node, client, True)


class Relayed(Cluster):
    def start(self, name):
        front = socket.create_server(("127.0.0.1", int(self.address[name].split(":")[1])))
        port = front.getsockname()[1]
        threading.Thread(target=relay, args=(front, port), daemon=True).start()
        self.nodes[name] = subprocess.Popen(
            [FW, "serve", "--cluster", f"{self.folder}/hosts/{name}", "--listen", "127.0.0.2"],
            env=os.environ | {"FABRICWISE_JAVA_OPTS": "-Xmx1g"},
            stderr=subprocess.DEVNULL,
        )
        CHILDREN.append(self.nodes[name])


load = Load(Relayed("a"))
load.set("quiet", 10, 10)
load.set("hot", 1, 5000, 1000, 1000)
time.sleep(10)
assert load.last["hot"] < 1, "the load is not carried with no delay"
delay, before = 0 if CONTROL else 0.2, load.last
time.sleep(20)
last = load.last
end(
    int(last["hot"] > 5),
    f"after 20 s the busy device waits {last['hot']} s and the quiet ones {last['quiet']} s; "
    f"{(last['sent_mb'] - before['sent_mb']) / 20:.1f} MiB/s were sent",
)
