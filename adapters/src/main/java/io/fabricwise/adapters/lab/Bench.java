package io.fabricwise.adapters.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.security.auth.module.UnixSystem;
import io.fabricwise.adapters.lab.Lab.Need;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Namespaces, programs and a scratch folder, all of which are gone once it is closed. */
public final class Bench implements AutoCloseable {
  public static final List<Need> NAMESPACE_NEEDS =
      List.of(
          new Need("ip", "iproute2"),
          new Need("ping", "iputils-ping"),
          new Need("nft", "nftables"));

  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String PATH = System.getenv("PATH") + ":/usr/sbin:/sbin";

  private final Path folder;
  private final Map<String, String> environment = new ConcurrentHashMap<>(Map.of("PATH", PATH));
  private final Deque<AutoCloseable> undo = new ArrayDeque<>();
  private boolean closed;

  /** Something that may come true, and may run programs to find out. */
  public interface Condition {
    boolean holds() throws IOException, InterruptedException;
  }

  public Bench() throws IOException {
    // A socket's path may have about 100 characters, so the folder's must be short.
    folder = Files.createTempDirectory(Path.of("/tmp"), "fw");
    undo.push(() -> MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE));
  }

  /** What the user must do before these programs can be run, if anything. */
  public static Optional<String> whatToInstall(List<Need> needs) {
    List<Need> missing = needs.stream().filter(need -> find(need.program()).isEmpty()).toList();
    return missing.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "cannot find %s. On Debian or Ubuntu: apt-get install --no-install-recommends %s"
                .formatted(
                    String.join(", ", missing.stream().map(Need::program).toList()),
                    String.join(
                        " ", missing.stream().map(Need::debianPackage).distinct().toList())));
  }

  /** Why a lab with these needs cannot run here, if it cannot. */
  public static Optional<String> obstacle(List<Need> needs) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return Optional.of("a lab needs Linux, for its network namespaces");
    }
    return whatToInstall(Stream.concat(needs.stream(), NAMESPACE_NEEDS.stream()).toList())
        .or(
            () ->
                new UnixSystem().getUid() == 0
                    ? Optional.empty()
                    : Optional.of("a lab makes network namespaces, which needs root: use sudo"));
  }

  private static Optional<Path> find(String program) {
    return Arrays.stream(PATH.split(":"))
        .map(place -> Path.of(place).resolve(program))
        .filter(Files::isExecutable)
        .findFirst();
  }

  public Path folder() {
    return folder;
  }

  /** Sets a variable for the programs that are run from now on. */
  public void export(String name, String value) {
    environment.put(name, value);
  }

  /** Closes this with the bench, before whatever was added earlier. */
  public synchronized <T extends AutoCloseable> T keep(T resource) throws IOException {
    undo.push(resource);
    if (closed) {
      close();
      throw new IOException("the lab is stopping");
    }
    return resource;
  }

  /** Makes a network namespace with its loopback up, and returns its full name. */
  public synchronized String namespace(String name) throws IOException, InterruptedException {
    String full = folder.getFileName() + "-" + name;
    run("ip", "netns", "add", full);
    keep(() -> remove(full));
    run("ip", "-n", full, "link", "set", "lo", "up");
    return full;
  }

  /** Whatever runs in the namespace was started by the lab, daemons that detached included. */
  private void remove(String namespace) throws IOException, InterruptedException {
    await(
        "the programs in " + namespace + " to end",
        () -> {
          List<String> pids = run("ip", "netns", "pids", namespace).lines().toList();
          pids.forEach(
              pid ->
                  ProcessHandle.of(Long.parseLong(pid)).ifPresent(ProcessHandle::destroyForcibly));
          return pids.isEmpty();
        });
    run("ip", "netns", "delete", namespace);
  }

  /** Joins two namespaces with a veth pair whose ends are up. */
  public void cable(String namespace, String port, String otherNamespace, String otherPort)
      throws IOException, InterruptedException {
    run(
        "ip",
        "-n",
        namespace,
        "link",
        "add",
        port,
        "up",
        "type",
        "veth",
        "peer",
        "name",
        otherPort,
        "netns",
        otherNamespace);
    run("ip", "-n", otherNamespace, "link", "set", otherPort, "up");
  }

  /** Runs a program to its end and returns its output. Any exit code but 0 is an error. */
  public String run(String... command) throws IOException, InterruptedException {
    Process process = builder(command).start();
    String output = finish(process);
    if (process.exitValue() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output.strip());
    }
    return output;
  }

  public String runIn(String namespace, String... command)
      throws IOException, InterruptedException {
    return run(inside(namespace, command));
  }

  /**
   * Starts a program that is ended with the bench. Its output goes to {@code log}, in the folder.
   */
  public Process start(String log, String... command) throws IOException {
    Process process = builder(command).redirectOutput(folder.resolve(log).toFile()).start();
    keep(() -> process.destroyForcibly().waitFor());
    return process;
  }

  /** The command that runs this one in a namespace. */
  public static String[] inside(String namespace, String... command) {
    return Stream.concat(Stream.of("ip", "netns", "exec", namespace), Arrays.stream(command))
        .toArray(String[]::new);
  }

  public static void await(String what, Condition condition)
      throws IOException, InterruptedException {
    await(() -> what, condition);
  }

  static void await(Supplier<String> what, Condition condition)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.holds()) {
      if (System.nanoTime() > deadline) {
        throw new IOException("gave up waiting for " + what.get());
      }
      Thread.sleep(20);
    }
  }

  private ProcessBuilder builder(String... command) {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    find(command[0]).ifPresent(program -> builder.command().set(0, program.toString()));
    builder.environment().putAll(environment);
    return builder;
  }

  private static String finish(Process process) throws IOException, InterruptedException {
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    List<String> failures = new ArrayList<>();
    while (!undo.isEmpty()) {
      try {
        undo.pop().close();
      } catch (Exception e) {
        failures.add(e.toString());
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException("the lab could not clean up: " + String.join("; ", failures));
    }
  }
}
