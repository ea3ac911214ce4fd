#!/usr/bin/env python3
# Trigger: a backup is restored on each of three hosts in turn, as docs/backup.md says, and the nodes are started. Then an agent
#   records a config line on a device that the backup lacks. There is no fault.
# Expected: every node gives the same gaps, and a list that was complete before the backup stays complete on each (P20, P41, P151).
# Got: each host derived `least_incarnation` and the time of the restore from its own clock, and some keep their own for good.
#   Those take the agent for a JSON writer, and give it a gap from 1970: `changes` about time before the backup is complete on one
#   node and incomplete on another. Which values survive is a race at the first start, so the script makes up to four clusters.
# --control: all three nodes are restored by one command, in one folder.
from operator_lib import *

AGENT = """import io.fabricwise.agent.*; import io.fabricwise.model.*; import java.util.Map;
public class Program { public static void main(String[] words) throws Exception {
  try (Agent agent = Agent.connect(java.nio.file.Path.of(words[0]), new AgentOptions())) {
    Device repo = agent.device("new-repo");
    repo.restated();
    repo.insert(Tuple.of("mirror", Map.of("name", "m"), Map.of()), new Source.Line("mirror.conf", 3, "r1", "kim", "mirror m"));
    if (!agent.flush(java.time.Duration.ofSeconds(60))) System.exit(1);
  } } }"""
WINDOW = {"since": "2026-12-30T10:01:00Z", "until": "2026-12-30T10:09:00Z"}


def changes(cluster, name):
    code, reply = cluster.call(name, "/v1/changes", **WINDOW)
    if code != 200:
        raise SetupFailed(f"changes: {reply}")
    return reply["complete"], len(reply["records"])


def main():
    source = Cluster("source", "a").up()
    source.fw("record", "example/records.jsonl")
    before = changes(source, "a")
    if not before[0]:
        raise SetupFailed("the list is incomplete before the backup")
    source.fw("backup", WORK + "/backup")
    source.down()
    for attempt in range(1 if CONTROL else 4):
        cluster = Cluster("restored%d" % attempt)
        if CONTROL:
            for name in "abc":
                shutil.copytree(cluster.host(name), WORK + "/together", dirs_exist_ok=True)
            fw("restore", WORK + "/backup", "--cluster", WORK + "/together")
            for name in "abc":
                os.rename(f"{WORK}/together/{name}/data", cluster.data(name))
        else:
            for name in "abc":
                fw("restore", WORK + "/backup", "--cluster", cluster.host(name))
                time.sleep(1)
        cluster.up()
        if java(AGENT, cluster.folder, stderr=subprocess.DEVNULL).wait(120):
            raise SetupFailed("the agent did not record")
        views = {}
        for name in "abc":
            status = cluster.call(name, "/v1/status")[1]
            gaps = [
                device["gaps"] for device in status["devices"] if device["device"] == "new-repo"
            ][0]
            views[name] = (changes(cluster, name), json.dumps(gaps[:1]))
            say(
                name,
                "least_incarnation",
                status.get("least_incarnation"),
                "changes (complete, count)",
                *views[name],
            )
        cluster.down()
        if len(set(views.values())) > 1 or views["a"][0] != before:
            return (
                True,
                "the nodes state different gaps; `changes` about time before the backup is now incomplete on %s"
                % [name for name in views if views[name][0] != before],
            )
    return False, "all nodes state the same gaps, and the old list is still complete"


run(main)
