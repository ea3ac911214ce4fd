package io.fabricwise.cli.records;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.fabricwise.cli.common.FolderOption;
import io.fabricwise.cli.common.Output;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.model.api.Status;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "device", description = "Manages the devices that write.")
public final class DeviceCommand {
  /** The new incarnation never restates, so the device's state stays unknown and not empty. */
  @Command(description = "Records that a silent device is gone, so that it no longer lags.")
  int retire(@Mixin FolderOption folder, @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    ClusterApi api = ClusterApi.to(ClusterFolder.read(folder.path()));
    Status status = ClusterApi.await(api.status());
    if (!status.complete()) {
      throw unsure(name);
    }
    Status.Device device =
        status.devices().stream()
            .filter(each -> each.device().equals(name))
            .findFirst()
            .orElseThrow(() -> new BadInputException("no device is called '" + name + "'"));
    if (device.incarnation() == 0) {
      throw unsure(name);
    }
    long last =
        device.retired()
            ? device.incarnation()
            : Math.max(
                device.incarnation() + 1,
                Objects.requireNonNullElse(status.leastIncarnation(), 0L));
    if (!device.retired()) {
      require(device.lagging(), "%s is still writing: stop it first", name);
      byte[] lines = retirement(name, last, Times.of(status.time()));
      Recorded.Refusal refusal = ClusterApi.await(api.record(lines)).refusal();
      if (refusal != null) {
        throw new IOException(
            "the recorders did not take it (" + refusal.reason() + "): try again");
      }
    }
    Output.lines(
        List.of(
            name + " is retired. Its history is kept.",
            "If it returns and writes JSON Lines, it needs an incarnation above " + last + "."));
    return Output.DONE;
  }

  /** A node that is out of touch sees every device lag, and a retirement would supersede it. */
  private static IOException unsure(String name) {
    return new IOException(
        "too few nodes answer to tell whether %s is still writing: see `fabricwise status`"
            .formatted(name));
  }

  /** Not through an agent, which would give the device streams of counts and packets. */
  private static byte[] retirement(String name, long incarnation, long time) {
    RecordId first = new RecordId(name, incarnation, 1);
    Tuple gap = Gaps.gap(StreamKind.STATE, time, time, "retired");
    Tuple retired = Tuple.of(Relations.RETIRED, Map.of(), Map.of());
    return Stream.of(
            new StateRecord(first, time, Op.GAP, gap, "", List.of(), null),
            new StateRecord(first.withSeq(2), time, Op.INSERT, retired, "", List.of(), null),
            RecordJson.toJson(new RecordJson.Progress(name, incarnation, time)))
        .map(Json::write)
        .collect(joining("\n"))
        .getBytes(UTF_8);
  }
}
