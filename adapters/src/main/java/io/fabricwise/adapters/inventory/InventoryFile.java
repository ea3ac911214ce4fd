package io.fabricwise.adapters.inventory;

import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fabricwise.adapters.AdapterLoop;
import io.fabricwise.agent.RefusedException;
import io.fabricwise.model.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps an adapter running on the inventory as the file has it now. */
public final class InventoryFile implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);

  /** A file that is being written may lack lines, and still be an inventory. */
  private static final int STILL_LOOKS = 5;

  private static final String REPLACED =
      "another adapter has taken over, so this one does not begin again";

  /** An adapter that was started on one version of the inventory. */
  public interface Running extends AutoCloseable {
    /** Takes a time before a look at the file, and says afterwards that the file was unchanged. */
    default Runnable beforeLook() {
      return () -> {};
    }

    /** Whether another adapter has taken over any of its devices. It waits until that is known. */
    boolean wasReplaced() throws InterruptedException;

    @Override
    void close() throws IOException;
  }

  public interface Starter {
    Running start(Inventory inventory) throws IOException, InterruptedException;
  }

  private final Path file;
  private final Starter starter;
  private final Consumer<String> log;
  private final Thread thread;
  private byte[] inUse;
  private @Nullable Running running;

  private InventoryFile(Path file, Starter starter, Consumer<String> log)
      throws IOException, InterruptedException {
    this.file = file;
    this.starter = starter;
    this.log = log;
    inUse = startOnceTheRecordersAnswer();
    thread = Thread.ofPlatform().daemon().name("inventory").unstarted(this::watch);
  }

  /** Returns the version that it started on. */
  private byte[] startOnceTheRecordersAnswer() throws IOException, InterruptedException {
    while (true) {
      byte[] content = Files.readAllBytes(file);
      try {
        running = starter.start(parse(content));
        return content;
      } catch (RefusedException e) {
        if (!e.isUnanswered() || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        log.accept(e.getMessage() + "; trying again");
      }
    }
  }

  /** Waits for the recorders. Fails if the adapter's first start does for another reason. */
  public static InventoryFile follow(Path file, Starter starter, Consumer<String> log)
      throws IOException, InterruptedException {
    InventoryFile followed = new InventoryFile(file, starter, log);
    followed.thread.start();
    return followed;
  }

  private Inventory parse(byte[] content) {
    return Inventory.parse(file.toString(), content);
  }

  private void watch() {
    byte[] last = inUse;
    int still = 0;
    String reported = "";
    try {
      while (true) {
        try {
          Runnable vouch = running == null ? () -> {} : running.beforeLook();
          byte[] now = Files.readAllBytes(file);
          still = Arrays.equals(now, last) ? still + 1 : 0;
          last = now;
          if (running != null && Arrays.equals(now, inUse)) {
            vouch.run();
            reported = "";
          } else if (running != null && still == STILL_LOOKS && running.wasReplaced()) {
            log.accept(REPLACED);
            stop();
            return;
          } else if (still == STILL_LOOKS
              || (running == null && still % (10 * STILL_LOOKS) == STILL_LOOKS)) {
            adopt(now);
          }
        } catch (AdapterLoop.ReplacedException _) {
          log.accept(REPLACED);
          return;
        } catch (IOException | RuntimeException e) {
          String problem = requireNonNullElse(e.getMessage(), e.toString());
          if (!problem.equals(reported)) {
            log.accept(
                "cannot follow the inventory: "
                    + problem
                    + ". Answers are incomplete until it is mended");
          }
          reported = problem;
        }
        Thread.sleep(POLL);
      }
    } catch (InterruptedException _) {
      // Closing.
    }
  }

  /** If the new one is refused, the switches are still recorded, by the old. */
  private void adopt(byte[] content) throws IOException, InterruptedException {
    Inventory edited = parse(content);
    if (running == null || !edited.equals(parse(inUse))) {
      log.accept("the inventory has changed, so the adapter begins again, which leaves a gap");
      stop();
      try {
        running = starter.start(edited);
      } catch (BadInputException e) {
        running = starter.start(parse(inUse));
        throw e;
      }
    }
    inUse = content;
  }

  private void stop() throws IOException {
    Running ending = running;
    running = null;
    if (ending != null) {
      ending.close();
    }
  }

  @Override
  public void close() throws IOException {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
    stop();
  }
}
