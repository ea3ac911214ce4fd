package io.fabricwise.cli.records;

import com.google.common.primitives.Bytes;
import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.common.ProgressNotes;
import io.fabricwise.cli.common.Target;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.api.Recorded;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "record",
    description = "Records JSON Lines. Recording the same lines again is harmless.",
    footer = "%nExample: fabricwise record history.jsonl")
public final class RecordCommand implements Callable<Integer> {
  private static final int CHUNK_BYTES = 4 << 20;
  private static final int LEAST_PART_BYTES = 32 << 10;

  /** Parts grow and shrink to take about this long, so that none outlasts a time limit. */
  private static final Duration PART_TIME = Duration.ofSeconds(3);

  @Parameters(paramLabel = "FILE", description = "The file, or - for standard input.")
  String file = "";

  @Option(
      names = "--export",
      description =
          "FILE is an export, so an incarnation of which it has only progress lines has no records.")
  boolean isExport;

  @Mixin Target target = new Target();
  @Mixin Output output = new Output();

  private final ProgressNotes progress = new ProgressNotes();
  private int partBytes = 256 << 10;
  private long linesSent;
  private long acknowledged;
  private @Nullable String awaited;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return target.talk(this::record);
  }

  private int record(ClusterApi api) throws IOException, InterruptedException {
    Recorded.Refusal refusal;
    try (InputStream in = file.equals("-") ? System.in : Files.newInputStream(Path.of(file))) {
      refusal = sendAll(in, new Feed(api::record, isExport));
    }
    output.print(
        new Recorded(acknowledged, refusal),
        () -> List.of("Acknowledged " + acknowledged + " lines."));
    if (refusal == null) {
      return Output.DONE;
    }
    Output.note(
        "fabricwise: "
            + (file.equals("-") ? "standard input" : file)
            + ", line "
            + refusal.line()
            + ": "
            + refusal.reason());
    Output.note(
        (acknowledged == 0
                ? "Nothing was acknowledged. "
                : "Every line before line "
                    + refusal.line()
                    + " was saved ("
                    + acknowledged
                    + " acknowledged in all). ")
            + (refusal.bad() ? "Correct it and record" : "Record")
            + " the file again; lines that are already saved do no harm.");
    return refusal.bad() ? Output.BAD_INPUT : Output.FAILED;
  }

  /**
   * Sends whole lines as soon as the input pauses, so that a pipe which stays open is recorded too.
   */
  private Recorded.@Nullable Refusal sendAll(InputStream in, Feed feed)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[CHUNK_BYTES];
    int held = 0;
    for (int read = 0; read >= 0; ) {
      read = in.read(buffer, held, buffer.length - held);
      held += Math.max(read, 0);
      if (read >= 0 && held < buffer.length && file.equals("-") && in.available() > 0) {
        continue;
      }
      int whole = read < 0 ? held : Bytes.lastIndexOf(Arrays.copyOf(buffer, held), (byte) '\n') + 1;
      if (whole == 0 && held == buffer.length) {
        return new Recorded.Refusal(
            linesSent + 1, "a line may take " + CHUNK_BYTES + " bytes", true);
      }
      for (int from = 0, to; from < whole; from = to) {
        to = Math.min(from + partBytes, whole);
        while (to < whole && buffer[to - 1] != '\n') {
          to++;
        }
        if (read >= 0 || to < whole) {
          int placed = to - feed.bytesToHoldBack(Arrays.copyOfRange(buffer, from, to));
          if (placed > from) {
            to = placed;
          } else if (to == whole && held - from < buffer.length) {
            whole = from;
            break;
          }
        }
        long began = System.nanoTime();
        Recorded.Refusal refusal = send(Arrays.copyOfRange(buffer, from, to), feed);
        if (refusal != null) {
          return refusal;
        }
        resizeParts(to - from, Duration.ofNanos(System.nanoTime() - began));
      }
      held -= whole;
      System.arraycopy(buffer, whole, buffer, 0, held);
    }
    return null;
  }

  private void resizeParts(int sentBytes, Duration took) {
    if (sentBytes >= partBytes || took.compareTo(PART_TIME) > 0) {
      long fitting = sentBytes * PART_TIME.toMillis() / Math.max(1, took.toMillis());
      partBytes = Math.clamp(Math.min(fitting, 4L * partBytes), LEAST_PART_BYTES, CHUNK_BYTES);
    }
  }

  private boolean canBeReadAgain() {
    return !file.equals("-") && Files.isRegularFile(Path.of(file));
  }

  private void waitOut(Recorded.Refusal putOff, Duration pause) throws InterruptedException {
    String note = "Waiting to save line " + (linesSent + putOff.line()) + ": " + putOff.reason();
    if (note.equals(awaited)) {
      progress.note(() -> note);
    } else {
      Output.note(note);
    }
    awaited = note;
    Thread.sleep(pause);
  }

  private Recorded.@Nullable Refusal send(byte[] lines, Feed feed) throws InterruptedException {
    if (linesSent == 0
        && Bytes.contains(Arrays.copyOf(lines, Math.min(lines.length, 4)), (byte) 0)) {
      return new Recorded.Refusal(1, "this is binary or UTF-16, and must be UTF-8", true);
    }
    Recorded recorded;
    try {
      recorded = canBeReadAgain() ? feed.send(lines) : Retries.send(feed, lines, this::waitOut);
    } catch (IOException e) {
      return new Recorded.Refusal(linesSent + 1, String.valueOf(e.getMessage()), false);
    }
    if (awaited != null && recorded.refusal() == null) {
      Output.note("The cluster takes lines again.");
    }
    awaited = null;
    acknowledged += recorded.acknowledged();
    progress.note(() -> "Acknowledged " + acknowledged + " lines so far");
    Recorded.Refusal refusal = recorded.refusal();
    if (refusal != null) {
      return new Recorded.Refusal(linesSent + refusal.line(), refusal.reason(), refusal.bad());
    }
    for (byte each : lines) {
      linesSent += each == '\n' ? 1 : 0;
    }
    return null;
  }
}
