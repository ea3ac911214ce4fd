package io.fabricwise.adapters;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.agent.RefusedException;
import io.fabricwise.model.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one device recorded across lost connections. Each connection is an incarnation: when it
 * fails, the device's mark stops, so the time until the next has restated it is a gap.
 */
public final class AdapterLoop implements AutoCloseable {
  private static final Duration FIRST_RETRY = Duration.ofMillis(100);
  private static final Duration LONGEST_RETRY = Duration.ofSeconds(2);
  private static final Duration SAVE_LIMIT = Duration.ofSeconds(2);

  /** One connection to the source. */
  public interface Session {
    /**
     * Connects, only then asks for the device, records all of its tuples, calls {@link
     * Device#restated}, and follows changes until the source fails or the thread is interrupted.
     */
    void run(Supplier<Device> device) throws IOException, InterruptedException;
  }

  private final Agent agent;
  private final String name;
  private final Consumer<String> log;
  private final Thread thread;
  private @Nullable Device device;
  private volatile boolean recordsLost;

  private AdapterLoop(Agent agent, String name, Session session, Consumer<String> log) {
    this.agent = agent;
    this.name = name;
    this.log = log;
    this.thread = Thread.ofPlatform().daemon().name(name).unstarted(() -> repeat(session));
  }

  public static AdapterLoop start(Agent agent, String name, Session session, Consumer<String> log) {
    AdapterLoop loop = new AdapterLoop(agent, name, session, log);
    loop.thread.start();
    return loop;
  }

  private void repeat(Session session) {
    Duration wait = FIRST_RETRY;
    String reported = "";
    try {
      while (!Thread.interrupted()) {
        String problem;
        boolean connected;
        boolean superseded;
        try {
          problem = attempt(session);
          superseded = device != null && device.isStopped() && !recordsLost;
        } finally {
          connected = endIncarnation();
        }
        if (Thread.currentThread().isInterrupted()) {
          return;
        } else if (superseded) {
          // Two adapters that both tried again would take the device from each other for ever.
          log.accept(name + " is no longer recorded here: " + problem);
          return;
        } else if (connected || !problem.equals(reported)) {
          log.accept(name + ": " + problem + "; trying again");
          reported = problem;
        }
        wait = connected ? FIRST_RETRY : wait.multipliedBy(2);
        wait = wait.compareTo(LONGEST_RETRY) < 0 ? wait : LONGEST_RETRY;
        Thread.sleep(wait);
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }

  private String attempt(Session session) throws InterruptedException {
    try {
      session.run(this::open);
      return "the connection ended";
    } catch (IOException | UncheckedIOException | BadInputException | RefusedException e) {
      return e.getMessage() == null ? e.toString() : e.getMessage();
    }
  }

  private Device open() {
    if (device == null) {
      Device opened = agent.device(name);
      // If the cluster loses records, the session fails at its next call and so restates.
      recordsLost = false;
      opened.onRestart(
          _ -> {
            recordsLost = true;
            opened.abandon();
          });
      device = opened;
    }
    return device;
  }

  /** Not {@link Agent#flush}, which would mark the device complete while nothing is heard. */
  private boolean endIncarnation() throws InterruptedException {
    Device ending = device;
    if (ending == null) {
      return false;
    }
    device = null;
    boolean interrupted = Thread.interrupted();
    try {
      long deadline = System.nanoTime() + SAVE_LIMIT.toNanos();
      while (ending.acknowledgedSeq() < ending.lastSeq()
          && !ending.isStopped()
          && System.nanoTime() < deadline) {
        Thread.sleep(2);
      }
    } finally {
      ending.abandon();
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
    return true;
  }

  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
