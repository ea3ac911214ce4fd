#!/usr/bin/env python3
# Trigger: in a restored cluster, c is down and a's machine boots. An agent adds twelve devices. c returns.
# Expected (P41; docs/backup.md): an agent's device has a gap from the backup on, so a list about earlier time stays complete.
# Got: a device whose first number is in milliseconds passes for a JSON writer's. Its gap begins in 1970, for good.
# --control: a restarts without a boot.
from booted_node_lib import *

RACK = """import io.fabricwise.agent.*; import io.fabricwise.model.*; import java.util.Map;
public class Program { public static void main(String[] words) throws Exception {
  try (Agent agent = Agent.connect(java.nio.file.Path.of(words[0]), new AgentOptions())) {
    for (int n = 0; n < 12; n++) {
      Device device = agent.device("added-" + n);
      device.restated();
      device.insert(Tuple.of("mirror", Map.of("name", "m"), Map.of()), new Source.Line("mirror.conf", 3, "r1", "kim", "mirror m"));
    }
    if (!agent.flush(java.time.Duration.ofSeconds(30))) System.exit(1);
  } } }"""


def main():
    def complete(cluster, name):
        return cluster.call(
            name, "/v1/changes", since="2026-12-30T10:01:00Z", until="2026-12-30T10:09:00Z"
        )[1]["complete"]

    source = Cluster("source", "a").up()
    source.fw("record", "example/records.jsonl")
    source.fw("backup", WORK + "/backup")
    source.down()
    cluster = Cluster("restored")
    for name in "abc":
        fw("restore", WORK + "/backup", "--cluster", cluster.host(name))
    cluster.up().ready()
    wait_for(lambda: complete(cluster, "b"), 20, "a complete list")
    boot_beside_a_dead_node(cluster)
    if java(RACK, cluster.folder, stderr=subprocess.DEVNULL).wait(150):
        raise SetupFailed("the agent did not record")
    cluster.up().ready()
    whole = wait_for(lambda: all(complete(cluster, name) for name in "abc"), 15)
    starts = [
        each["gaps"][0]["from"][:4]
        for each in cluster.call("b", "/v1/status")[1]["devices"]
        if each["device"].startswith("added")
    ]
    return not whole, "the old list is %s. The new devices' gaps begin in %s" % (
        "complete" if whole else "incomplete",
        starts,
    )


run(main)
