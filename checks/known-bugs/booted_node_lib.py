"""One node is down and another's machine boots, which empties its temporary folder."""

import glob

from operator_lib import *

AGENT = """import io.fabricwise.agent.*; import io.fabricwise.model.*; import java.util.Map;
public class Program { public static void main(String[] words) throws Exception {
  try (Agent agent = Agent.connect(java.nio.file.Path.of(words[0]), new AgentOptions())) {
    Device repo = agent.device(words[2]);
    RecordId id = repo.insert(Tuple.of("note", Map.of("name", "m"), Map.of("text", words[1])), new Source.Line("a.conf", 3, "r1", "kim", words[1]));
    repo.restated();
    if (!agent.flush(java.time.Duration.ofSeconds(30))) System.exit(1);
    System.out.println(id);
  } } }"""


def forget_the_anchor(cluster):
    for folder in glob.glob(WORK + "/fabricwise-nodes-*/*.a.*"):
        shutil.rmtree(folder)
    # Commits before the anchor moved kept it here, with the boot's id.
    for file in glob.glob(cluster.host("a") + "/**/*.anchor", recursive=True):
        open(file, "w").close()


def boot_beside_a_dead_node(cluster):
    time.sleep(2)
    cluster.stop("c")
    time.sleep(2)
    cluster.stop("a", signal.SIGTERM)
    if not CONTROL:
        forget_the_anchor(cluster)
    cluster.start("a")
    cluster.ready("a", probe="/serving")
    time.sleep(3)


def agent_records(cluster, text, root=ROOT, device="repo"):
    """Runs an agent for a device, and gives its record's id."""
    child = java(
        AGENT,
        cluster.folder,
        text,
        device,
        root=root,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    out, errors = child.communicate(timeout=150)
    if child.returncode:
        raise SetupFailed(
            "the agent did not record: "
            + " ".join(line for line in errors.splitlines() if not line.startswith("\t"))[-600:]
        )
    return out.split()[-1]
