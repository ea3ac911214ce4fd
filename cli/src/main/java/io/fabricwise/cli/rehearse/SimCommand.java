package io.fabricwise.cli.rehearse;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.cli.common.Output;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.simulator.run.Report;
import io.fabricwise.simulator.run.Simulator;
import io.fabricwise.simulator.run.TestBed;
import io.fabricwise.simulator.scenario.Scaling;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sim",
    description = "Rehearses incidents on a simulated fabric.",
    subcommands = GenerateCommand.class)
public final class SimCommand {
  static final class Spread {
    @Option(
        names = "--hosts",
        required = true,
        paramLabel = "FILE",
        description = "Spread the simulator over these hosts: one HOST or HOST:PORT a line.")
    Path hosts = Path.of("");

    @Option(
        names = "--share",
        required = true,
        paramLabel = "N",
        description = "This host's place in that file, from 0. Share 0 writes the report.")
    int share;
  }

  @Command(
      name = "run",
      description =
          "Runs a scenario, on a cluster of its own unless --cluster names one. Exits 0 only if its must_hold held.",
      footer = "%nExample: fabricwise sim run scenarios/small.yaml")
  int run(
      @Parameters(paramLabel = "SCENARIO", description = "A scenario file.") Path file,
      @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
          @Nullable Path reportFile,
      @Option(
              names = "--answers",
              paramLabel = "FILE",
              description = "Write a line for each scripted question.")
          @Nullable Path answersFile,
      @Option(names = "--cluster", paramLabel = "DIR", description = "Record into this cluster.")
          @Nullable Path cluster,
      @Option(
              names = "--zones",
              paramLabel = "N",
              description =
                  "Run this many of the fabric's zones, with recorders and load in proportion.")
          @Nullable Integer zones,
      @Option(
              names = "--load",
              paramLabel = "X",
              description = "Multiply the changes, packets and active pairs by X.")
          @Nullable Double load,
      @ArgGroup(exclusive = false) @Nullable Spread spread,
      @Mixin Output output)
      throws IOException, InterruptedException {
    Scenario scenario = ScenarioReader.read(file);
    scenario = zones == null ? scenario : Scaling.toZones(scenario, zones);
    scenario = load == null ? scenario : Scaling.timesLoad(scenario, load);
    Report report;
    if (cluster == null) {
      require(
          spread == null, "--hosts needs --cluster: the shares record into a cluster that is up");
      report = Simulator.run(scenario, Output::note);
    } else if (spread == null) {
      report = Simulator.run(scenario, ClusterFolder.read(cluster), Output::note);
    } else {
      var bed =
          new TestBed(
              scenario,
              zones + " " + load + "\n" + Files.readString(file).replace("\uFEFF", ""),
              ClusterFolder.read(cluster),
              TestBed.readAddresses(spread.hosts));
      if (spread.share != 0) {
        TestBed.Ending ending = bed.follow(spread.share, Output::note);
        output.print(ending, () -> List.of(ending.message()));
        return ending.held() ? Output.DONE : Output.FAILED;
      }
      report = bed.lead(Output::note);
    }
    output.print(report.json(), () -> report.text().lines().toList());
    if (reportFile != null) {
      Files.writeString(reportFile, report.json().toPrettyString() + "\n");
    }
    if (answersFile != null) {
      report.writeAnswers(answersFile);
    }
    return report.held() ? Output.DONE : Output.FAILED;
  }
}
