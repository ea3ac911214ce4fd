package io.fabricwise.cli.ask;

import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.common.Target;
import io.fabricwise.cli.text.TraceText;
import io.fabricwise.model.answer.PairTrace;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "trace",
    description = "Shows the ways between two racks, there and back, at one moment.",
    footer = "%nExample: fabricwise trace 17 903 --at 10:15")
public final class TraceCommand implements Callable<Integer> {
  @Mixin PairOptions pair = new PairOptions();
  @Mixin Target target = new Target();
  @Mixin Output output = new Output();

  @Option(
      names = "--at",
      paramLabel = "T",
      description = "An age such as 10m, or a time such as 10:15 (UTC). The default is now.")
  @Nullable String at;

  @Override
  public Integer call() throws IOException, InterruptedException {
    pair.put("at", at);
    PairTrace trace = target.get("trace", pair.checked(), PairTrace.class);
    output.print(trace, () -> TraceText.of(trace));
    return Output.exitCode(trace.complete());
  }
}
