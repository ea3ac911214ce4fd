package io.fabricwise.recorder.node;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.BadInputException;
import io.fabricwise.recorder.backup.Restore;
import io.fabricwise.recorder.rehearsal.RehearsalClocks;
import io.fabricwise.recorder.store.EnvironmentException;
import io.fabricwise.recorder.store.StoreOptions;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The recorder process: {@code NodeMain CLUSTER_DIR NODE_NAME}. It stops cleanly on SIGTERM. */
public final class NodeMain {
  private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

  private NodeMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    // Not the default handler: a question that trips over a bug would end each node that it tries.
    Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> crash(failure));
    require(arguments.length == 2, "usage: NodeMain CLUSTER_DIR NODE_NAME");
    serve(ClusterFolder.read(Path.of(arguments[0])), arguments[1], null, false);
  }

  /**
   * Runs the node until the process ends, listening where its settings say unless told otherwise.
   *
   * @param hasItsMachine false for the nodes of a local cluster, which must not push other
   *     processes aside. See journal/decisions/priorities-on-a-full-machine.md.
   */
  public static void serve(
      ClusterFolder folder, String name, @Nullable String listen, boolean hasItsMachine)
      throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> crash(failure));
    // Both copies of Netty would otherwise take a stack trace for one buffer in 128.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    System.getProperties()
        .putIfAbsent("io.grpc.netty.shaded.io.netty.leakDetection.level", "disabled");
    ClusterFolder.Node address = folder.node(name);
    Restore.checkNotInterrupted(folder, name);
    String configured = folder.config().listen().orElse(address.host());
    Supervisor recorder =
        new Supervisor(
            folder.dataDir(name),
            folder.nodes().size() > 1,
            onFailure ->
                new Recorder(
                    folder,
                    name,
                    Objects.requireNonNullElse(listen, configured),
                    StoreOptions.DEFAULTS,
                    RehearsalClocks.fromProperties(),
                    onFailure),
            NodeMain::crash);
    recorder.start();
    RecordingThreads.putAhead(
        hasItsMachine,
        () -> {
          Recorder running = recorder.running();
          return running != null && running.store().isDeferringWork();
        });
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(recorder), "stop"));
    LOG.info("{} is listening at {}", address.name(), address.url());
    recorder.awaitStopRequest();
    System.exit(0);
  }

  private static void stop(Supervisor recorder) {
    try {
      LOG.info("Stopping: saving what is in memory, so that the next start is quick");
      recorder.close();
      LOG.info("stopped");
    } catch (IOException e) {
      crash(e);
    }
  }

  /**
   * Without the clean stop: after a failed sync or a broken invariant, memory is not to be saved.
   */
  private static void crash(Throwable failure) {
    if (failure instanceof BadInputException
        || failure instanceof EnvironmentException
        || failure instanceof BindException) {
      LOG.error("{}", failure.getMessage());
    } else {
      LOG.error(
          "Stopping at once. Start this node again, and keep its data folder as it is", failure);
    }
    Runtime.getRuntime().halt(failure instanceof BadInputException ? 2 : 1);
  }
}
