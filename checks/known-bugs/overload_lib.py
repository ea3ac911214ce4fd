"""A cluster of `fabricwise serve` processes, and a Java program that records through the agent."""

import atexit
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request

FW, TMP, CHILDREN = os.path.abspath("fabricwise"), tempfile.mkdtemp(), []
CONTROL = "--control" in sys.argv

# Commands on its input: "GROUP DEVICES RATE KEYS BYTES RELATION" sets what each device of a group records a second.
# KEYS is how many keys it goes round, or 0 for ever new ones. It prints one JSON line a second.
LOAD = r"""
import io.fabricwise.agent.*;
import io.fabricwise.model.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

public class Load {
  static class Group {
    List<Device> devices;
    volatile double rate;
    volatile long keys;
    volatile int bytes;
    volatile String relation;
    final ArrayDeque<long[]> samples = new ArrayDeque<>();

    Tuple tuple(long n, Random random) {
      long key = keys == 0 ? n : n % keys;
      if (relation.equals("session")) {
        String prefix = (11 + (key >> 24)) + "." + (key >> 16 & 255) + "." + (key >> 8 & 255) + "." + (key & 255) + "/32";
        return Tuple.of("session", Map.of("zone", "edge", "src", "10.0.0.1/32", "dst", prefix, "src_port", 4000, "port", 443, "protocol", "tcp"),
            Map.of("action", "permit"));
      }
      byte[] noise = new byte[bytes * 3 / 4];
      random.nextBytes(noise);
      String text = Base64.getEncoder().encodeToString(noise);
      return relation.equals("wide") ? Tuple.of(relation, Map.of("k", key + text), Map.of("n", n))
          : Tuple.of(relation, Map.of("k", key), Map.of("n", n, "text", text));
    }

    void write() {
      Random random = new Random(1);
      double due = 0;
      for (long n = 0, last = System.nanoTime(); ; ) {
        java.util.concurrent.locks.LockSupport.parkNanos(2_000_000);
        long now = System.nanoTime();
        due = Math.min(due + rate * devices.size() * (now - last) / 1e9, Math.max(1, rate * devices.size()));
        for (last = now; due >= 1 && rate > 0; due--, n++) {
          devices.get((int) (n % devices.size())).insert(tuple(n / devices.size(), random), null);
        }
      }
    }

    /** For how many seconds its oldest unacknowledged record has waited. */
    double waited() {
      long[] sample = new long[devices.size() + 1];
      for (int i = 0; i < devices.size(); i++) sample[i] = devices.get(i).lastSeq();
      long now = sample[devices.size()] = System.nanoTime();
      samples.add(sample);
      for (; !samples.isEmpty(); samples.remove()) {
        for (int i = 0; i < devices.size(); i++) {
          if (devices.get(i).acknowledgedSeq() < samples.peek()[i]) return (now - samples.peek()[devices.size()]) / 1e9;
        }
      }
      return 0;
    }
  }

  public static void main(String[] args) throws Exception {
    Agent agent = Agent.connect(Path.of(args[0]), new AgentOptions());
    Map<String, Group> groups = new ConcurrentSkipListMap<>();
    new Thread(() -> {
      for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
        String name = in.next();
        int count = in.nextInt();
        Group group = groups.getOrDefault(name, new Group());
        double rate = Double.parseDouble(in.next());
        group.keys = in.nextLong();
        group.bytes = in.nextInt();
        group.relation = in.next();
        group.rate = rate;
        if (group.devices == null) {
          List<String> names = new ArrayList<>();
          for (int i = 0; i < count; i++) names.add(name + "-" + i);
          group.devices = List.copyOf(agent.devices(names).values());
          group.devices.forEach(Device::restated);
          groups.put(name, group);
          new Thread(group::write).start();
        }
      }
      Runtime.getRuntime().halt(0);
    }).start();
    Map<String, Double> waits = new TreeMap<>();
    for (int tick = 1; ; tick++) {
      Thread.sleep(100);
      groups.forEach((name, group) -> waits.merge(name, group.waited(), Math::max));
      if (tick % 10 == 0) {
        AgentStats stats = agent.stats();
        StringBuilder line = new StringBuilder("{");
        waits.forEach((name, wait) -> line.append("\"" + name + "\": " + Math.round(wait * 10) / 10.0 + ", "));
        System.out.println(line + "\"offered\": " + stats.offeredRecords() + ", \"acked\": " + stats.acknowledgedRecords()
            + ", \"held_mb\": " + (stats.memoryBytes() >> 20) + ", \"sent_mb\": " + (stats.sentBytes() >> 20)
            + ", \"resent_mb\": " + (stats.resentBytes() >> 20) + "}");
        waits.clear();
      }
    }
  }
}
"""


@atexit.register
def clean_up():
    for process in CHILDREN:
        process.kill()
        process.wait()
    shutil.rmtree(TMP, ignore_errors=True)


def broken_setup(*error):
    traceback.print_exception(*error)
    clean_up()
    print("the set-up failed", flush=True)
    os._exit(2)


sys.excepthook = broken_setup
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def end(status, message):
    print(message, flush=True)
    sys.exit(status)


class Cluster:
    def __init__(self, names="abc", heap="1g"):
        self.names, self.heap, self.folder, self.nodes = (
            list(names),
            heap,
            tempfile.mkdtemp(dir=TMP) + "/c",
            {},
        )
        probes = [socket.create_server(("127.0.0.1", 0)) for _ in self.names]
        self.address = {
            name: "127.0.0.1:%d" % probe.getsockname()[1]
            for name, probe in zip(self.names, probes, strict=False)
        }
        for probe in probes:
            probe.close()
        subprocess.run(
            [FW, "init", "--cluster", self.folder, *(f"{n}={a}" for n, a in self.address.items())],
            check=True,
            capture_output=True,
        )
        self.tls = ssl.create_default_context(cafile=self.folder + "/ca.pem")
        self.tls.load_cert_chain(self.folder + "/credential.pem")
        for name in self.names:
            self.start(name)
        assert self.all_ready(120), "the nodes did not start"

    def start(self, name):
        self.nodes[name] = subprocess.Popen(
            [FW, "serve", "--cluster", f"{self.folder}/hosts/{name}"],
            env=os.environ | {"FABRICWISE_JAVA_OPTS": "-Xmx" + self.heap},
            stdout=open(f"{self.folder}/{name}.log", "a"),
            stderr=subprocess.STDOUT,
        )
        CHILDREN.append(self.nodes[name])

    def kill(self, name):
        self.nodes[name].kill()
        self.nodes[name].wait()

    def pause(self, name):
        self.nodes[name].send_signal(signal.SIGSTOP)

    def resume(self, name):
        self.nodes[name].send_signal(signal.SIGCONT)

    def log(self, name):
        return open(f"{self.folder}/{name}.log").read()

    def dead(self):
        return [
            name for name, node in self.nodes.items() if node.poll() not in (None, -signal.SIGKILL)
        ]

    def call(self, name, path, body=None, timeout=5):
        try:
            try:
                reply = urllib.request.urlopen(
                    f"https://{self.address[name]}{path}", body, timeout, context=self.tls
                )
            except urllib.error.HTTPError as error:
                reply = error
            return reply.status, reply.read().decode()
        except Exception as error:
            return 0, str(error)

    def all_ready(self, seconds):
        deadline = time.time() + seconds
        while time.time() < deadline and not self.dead():
            if all(self.call(name, "/ready")[0] == 200 for name in self.names):
                return True
            time.sleep(0.3)
        return False


class Load:
    def __init__(self, cluster):
        source = tempfile.mkdtemp(dir=TMP) + "/Load.java"
        with open(source, "w") as file:
            file.write(LOAD)
        java = os.environ["JAVA_HOME"] + "/bin/java" if "JAVA_HOME" in os.environ else "java"
        self.process = subprocess.Popen(
            [
                java,
                "-Xmx1500m",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                "cli/target/lib/*",
                source,
                cluster.folder,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        CHILDREN.append(self.process)
        self.last = json.loads(self.process.stdout.readline())
        threading.Thread(target=self._follow, daemon=True).start()

    def _follow(self):
        for line in self.process.stdout:
            self.last = json.loads(line)

    def set(self, group, devices, rate, keys=1000, size=0, relation="entry"):
        print(group, devices, rate, keys, size, relation, file=self.process.stdin, flush=True)
