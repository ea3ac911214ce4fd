package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Nodes deployed as the docs say: each serves a copy of its own folder, under a service manager.
 */
final class Hosts implements AutoCloseable {
  private final Shell shell;
  private final Map<String, Process> wanted = new TreeMap<>();

  Hosts(Shell shell) {
    this.shell = shell;
  }

  Path folder(String name) {
    return shell.folder().resolve("host-" + name);
  }

  Path data(String name) {
    return folder(name).resolve(name).resolve("data");
  }

  String log(String name) throws IOException {
    return Files.readString(logFile(name));
  }

  Path logFile(String name) {
    return shell.folder().resolve(name + ".log");
  }

  void deploy(String name) throws IOException {
    copy(shell.clusterPath().resolve("hosts").resolve(name), folder(name));
    start(name);
  }

  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  synchronized void start(String name) throws IOException {
    List<String> command = Shell.java(Main.class, "serve", "--cluster", folder(name).toString());
    command.addAll(1, List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile(name).toFile()))
            .start();
    wanted.put(name, process);
    // On two cores the common pool has one thread, which a kill under this lock waits for.
    var _ =
        process.onExit().thenRunAsync(() -> startAgain(name, process), Thread::startVirtualThread);
  }

  /** As {@code Restart=always} does, but a crash stays visible. */
  private synchronized void startAgain(String name, Process ended) {
    try {
      if (ended.equals(wanted.get(name)) && ended.exitValue() == 0) {
        start(name);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fails at once, with its log, if a node has ended by itself. */
  synchronized void assertNoneCrashed() throws IOException {
    for (Map.Entry<String, Process> host : wanted.entrySet()) {
      Process process = host.getValue();
      if (!process.isAlive() && process.exitValue() != 0) {
        fail("%s exited with %d:%n%s", host.getKey(), process.exitValue(), log(host.getKey()));
      }
    }
  }

  /** Starts a node that a failed test left stopped, so that the next test does not fail for it. */
  synchronized void startUnlessRunning(String name) throws IOException {
    if (!wanted.containsKey(name)) {
      start(name);
    }
  }

  void stop(String name) throws InterruptedException {
    Process process = release(name);
    process.destroy();
    assertThat(process.waitFor()).isEqualTo(143);
  }

  void kill(String name) {
    release(name).destroyForcibly().onExit().join();
  }

  private synchronized Process release(String name) {
    return wanted.remove(name);
  }

  @Override
  public synchronized void close() {
    List.copyOf(wanted.keySet()).forEach(this::kill);
  }
}
