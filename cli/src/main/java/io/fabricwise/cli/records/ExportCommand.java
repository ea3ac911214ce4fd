package io.fabricwise.cli.records;

import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.common.ProgressNotes;
import io.fabricwise.cli.common.Target;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = "Prints a device's state records as JSON Lines that record takes back.",
    footer = "%nExample: fabricwise export --device config")
public final class ExportCommand implements Callable<Integer> {
  @Option(names = "--device", required = true, paramLabel = "NAME", description = "The device.")
  String device = "";

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws IOException, InterruptedException {
    return target.talk(api -> export(api.hedgingAfter(Duration.ofSeconds(2))));
  }

  private int export(ClusterApi api) throws IOException, InterruptedException {
    ProgressNotes progress = new ProgressNotes();
    Reason incomplete = null;
    ExportPages pages =
        new ExportPages(
            new RecordId(StreamId.checkDeviceName(device), 1, 1),
            (from, began) -> page(api, from, began));
    while (pages.hasNext()) {
      ExportPages.Page page = pages.next();
      RecordId reached = page.next();
      if (reached != null) {
        progress.note(() -> "Exporting " + reached);
      }
      if (page.incomplete() != null && (incomplete == null || incomplete == Reason.EXPIRED)) {
        incomplete = page.incomplete();
      }
      // A progress line after a missing record would vouch for it.
      boolean whole = incomplete == null || incomplete == Reason.EXPIRED;
      Output.lines(
          page.lines().stream()
              .filter(line -> whole || !RecordJson.isProgress(Json.parse(line)))
              .toList());
    }
    if (incomplete != null) {
      Output.note(
          "INCOMPLETE: "
              + device
              + " may have more records than these ("
              + incomplete.word()
              + (incomplete == Reason.UNREACHABLE
                  ? "). Too few replicas answered, or a sweep overtook the export: run it again"
                  : ")"));
    }
    return Output.exitCode(incomplete == null);
  }

  private CompletableFuture<byte[]> page(ClusterApi api, RecordId from, String began) {
    return api.get(
        "export",
        Map.of("device", device, "from", from.toString(), "expired", "name", "began", began));
  }
}
