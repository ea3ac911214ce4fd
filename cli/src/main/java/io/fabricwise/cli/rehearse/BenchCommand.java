package io.fabricwise.cli.rehearse;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.cli.common.Output;
import io.fabricwise.simulator.run.Benchmark;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    description = "Measures recording and questions on three recorders on this machine.")
public final class BenchCommand implements Callable<Integer> {
  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The length of the timed run (default: 30).")
  int seconds = 30;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies the rates of changes and packets (default: 1).")
  double scale = 1;

  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(seconds > 0 && scale > 0, "--seconds and --scale must be positive");
    Benchmark benchmark = Benchmark.run(Benchmark.scenario(seconds, scale), Output::note);
    output.print(benchmark.json(), () -> benchmark.text().lines().toList());
    return benchmark.held() ? Output.DONE : Output.FAILED;
  }
}
