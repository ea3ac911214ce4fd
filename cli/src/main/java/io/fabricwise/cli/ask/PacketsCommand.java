package io.fabricwise.cli.ask;

import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.common.Target;
import io.fabricwise.cli.text.Listings;
import io.fabricwise.model.answer.PacketList;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "packets",
    description = "Lists single packets between two racks, under ids that explain takes.",
    footer = "%nExample: fabricwise packets 17 903 --since 30s")
public final class PacketsCommand implements Callable<Integer> {
  @Mixin PairOptions pair = new PairOptions();
  @Mixin WindowOptions window = new WindowOptions();
  @Mixin Target target = new Target();
  @Mixin Output output = new Output();

  @Option(names = "--limit", paramLabel = "N", description = "List the latest N (default: 100).")
  @Nullable String limit;

  @Override
  public Integer call() throws IOException, InterruptedException {
    window.parameters.forEach(pair::put);
    pair.put("limit", limit);
    PacketList packets = target.get("packets", pair.checked(), PacketList.class);
    output.print(packets, () -> Listings.of(packets));
    return Output.exitCode(packets.complete());
  }
}
