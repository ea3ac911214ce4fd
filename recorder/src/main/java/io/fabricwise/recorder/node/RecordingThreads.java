package io.fabricwise.recorder.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts the threads through which all recording passes ahead of the process's others, on Linux. The
 * protocol's needs half of a core or more. A storm of questions leaves every thread less than that,
 * and a replica that has fallen behind costs more to repair than to keep up. See
 * journal/decisions/a-loop-with-slack.md.
 *
 * <p>Next come the threads for which questions wait, here or on other nodes. The optimizing
 * compiler goes last for the length of a burst of questions, which gives it as much work as they
 * are. See journal/decisions/cheap-questions-first.md.
 */
final class RecordingThreads {
  private static final Logger LOG = LoggerFactory.getLogger(RecordingThreads.class);
  private static final Path THREADS = Path.of("/proc/self/task");

  /**
   * As Linux has them, in 15 characters. The collector's are here because its pauses stop the rest.
   */
  private static final Pattern NAMES =
      Pattern.compile(
          "streams|feed|VM Thread|(GC Thread|sync-|store-sealer|(network|links)-(state|bulk)).*");

  /** Nine times the weight of an ordinary thread. */
  private static final int LESS_NICE = 10;

  /** They do a little for each question, and would each time wait for whole questions' slices. */
  private static final Pattern SERVING =
      Pattern.compile("(network-(reads|epoll|nio)|peer-read)-.*");

  private static final Pattern OPTIMIZING = Pattern.compile("C2 Compiler.*");

  private static final Duration ASK_FOR_A_BURST_EVERY = Duration.ofMillis(25);

  /** A thread that one of them starts inherits its niceness, until the next look. */
  private static final Duration LOOK_EVERY = Duration.ofSeconds(2);

  /** The scheduler's side. */
  interface Niceness {
    /** False if that is not allowed, or the thread has ended. */
    boolean set(int thread, int niceness);
  }

  private final Path threads;
  private final Niceness scheduler;
  private final int usual;
  private final boolean hasItsMachine;

  RecordingThreads(Path threads, Niceness scheduler, int usual, boolean hasItsMachine) {
    this.hasItsMachine = hasItsMachine;
    this.threads = threads;
    this.scheduler = scheduler;
    this.usual = usual;
  }

  /**
   * @param hasItsMachine otherwise recording stays level, since it would push other programs aside
   * @param burst holds for a small share of the time at most, or the code would stay slow
   */
  static void putAhead(boolean hasItsMachine, BooleanSupplier burst) {
    if (Files.isDirectory(THREADS)) {
      Thread.ofPlatform().daemon().name("niceness").start(() -> keepAhead(hasItsMachine, burst));
    }
  }

  private static void keepAhead(boolean hasItsMachine, BooleanSupplier burst) {
    try {
      MethodHandle setPriority = setPriority();
      var all =
          new RecordingThreads(
              THREADS,
              (thread, niceness) -> call(setPriority, thread, niceness) == 0,
              Stat.of(Path.of("/proc/thread-self")).niceness(),
              hasItsMachine);
      // The first look shows whether a thread that is put behind could be brought back.
      for (boolean inBurst = false; all.look(inBurst); inBurst = burst.getAsBoolean()) {
        long end = System.nanoTime() + LOOK_EVERY.toNanos();
        while (burst.getAsBoolean() == inBurst && System.nanoTime() - end < 0) {
          Thread.sleep(ASK_FOR_A_BURST_EVERY);
        }
      }
      if (hasItsMachine) {
        LOG.info("Recording has no precedence over questions. To give it that, set LimitNICE=-10");
      }
    } catch (IOException | InterruptedException | RuntimeException | LinkageError failure) {
      LOG.warn("Cannot give recording precedence over questions: {}", failure.toString());
    }
  }

  /** False if the process may not do this. */
  boolean look(boolean inBurst) throws IOException {
    try (DirectoryStream<Path> all = Files.newDirectoryStream(threads)) {
      for (Path thread : all) {
        try {
          Stat stat = Stat.of(thread);
          int number = Integer.parseInt(thread.getFileName().toString());
          int wanted = nicenessFor(stat.name(), inBurst);
          boolean refused =
              stat.niceness() != wanted && isOwn(stat.niceness()) && !scheduler.set(number, wanted);
          if (refused && wanted < usual && Files.exists(thread)) {
            return false;
          }
        } catch (IOException ended) {
          LOG.trace("{} has ended", thread);
        }
      }
    }
    return true;
  }

  private int nicenessFor(String name, boolean inBurst) {
    if (NAMES.matcher(name).matches()) {
      return hasItsMachine ? usualAnd(-LESS_NICE) : usual;
    } else if (SERVING.matcher(name).matches()) {
      return usualAnd(-LESS_NICE / 2);
    }
    return inBurst && OPTIMIZING.matcher(name).matches() ? usualAnd(LESS_NICE) : usual;
  }

  /** Any other was set by the operator, or by a library for its own thread. */
  private boolean isOwn(int niceness) {
    return IntStream.of(-LESS_NICE, -LESS_NICE / 2, 0, LESS_NICE)
        .anyMatch(step -> niceness == usualAnd(step));
  }

  private int usualAnd(int step) {
    return Math.clamp(usual + step, -20, 19);
  }

  private record Stat(String name, int niceness) {
    private static final int NICENESS_AFTER_NAME = 16;

    static Stat of(Path thread) throws IOException {
      String line = Files.readString(thread.resolve("stat"), ISO_8859_1);
      int nameEnd = line.lastIndexOf(')');
      return new Stat(
          line.substring(line.indexOf('(') + 1, nameEnd),
          Integer.parseInt(line.substring(nameEnd + 2).split(" ", -1)[NICENESS_AFTER_NAME]));
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle setPriority() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("setpriority"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  }

  private static int call(MethodHandle setPriority, int thread, int niceness) {
    try {
      return (int) setPriority.invokeExact(/* PRIO_PROCESS */ 0, thread, niceness);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
