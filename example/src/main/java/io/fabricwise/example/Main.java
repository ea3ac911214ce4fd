package io.fabricwise.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.model.BadInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Runs the controller against a cluster, and takes its events from standard input. */
public final class Main {
  private static final String COMMANDS =
      "reload, down LEAF SPINE, up LEAF SPINE, deploy VERSION (1.0 to 1.4)";
  private static final Fabric FABRIC = Fabric.of(4, 2);
  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(30);

  private final Path file;
  private int revision;

  private Main(Path file) {
    this.file = file;
  }

  public static void main(String[] args) {
    if (args.length != 2) {
      System.err.println("usage: " + Main.class.getName() + " CLUSTER_DIR POLICY_FILE");
      System.exit(2);
    }
    try {
      new Main(Path.of(args[1])).run(Path.of(args[0]));
    } catch (BadInputException | IOException e) {
      System.err.println(e.getMessage());
      System.exit(e instanceof BadInputException ? 2 : 1);
    }
  }

  private void run(Path cluster) throws IOException {
    Controller.Commit first = readPolicy();
    try (Agent agent = Agent.connect(cluster, new AgentOptions())) {
      Controller controller = new Controller(agent, FABRIC, Release.V1_0, first);
      save(agent, "ready: " + COMMANDS);
      BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        try {
          obey(controller, line.strip().split("\\s+"));
          save(agent, "ok");
        } catch (BadInputException e) {
          System.out.println("refused: " + e.getMessage());
        }
      }
    }
  }

  private void obey(Controller controller, String[] words) {
    switch (words[0] + "/" + (words.length - 1)) {
      case "reload/0" -> controller.commit(readPolicy());
      case "down/2" -> controller.link(words[1], words[2], false);
      case "up/2" -> controller.link(words[1], words[2], true);
      case "deploy/1" -> controller.deploy(Release.named(words[1]));
      default -> throw new BadInputException("the commands are " + COMMANDS);
    }
  }

  private Controller.Commit readPolicy() {
    try {
      Policy policy = Policy.parse(file.getFileName().toString(), Files.readString(file), FABRIC);
      return new Controller.Commit(policy, "r" + ++revision, System.getProperty("user.name"));
    } catch (IOException e) {
      throw new BadInputException("cannot read " + file + " as UTF-8 text: " + e, e);
    }
  }

  private static void save(Agent agent, String message) throws IOException {
    if (!agent.flush(SAVE_TIMEOUT)) {
      throw new IOException("the cluster has not saved the last change; see `fabricwise status`");
    }
    System.out.println(message);
  }
}
