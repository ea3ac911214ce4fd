package io.fabricwise.cli.frr;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.adapters.lab.Lab;
import io.fabricwise.adapters.lab.frr.Fault;
import io.fabricwise.adapters.lab.frr.Plan;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.api.Status;
import io.fabricwise.model.codec.RecordJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/**
 * Real routers never repeat a run. So a failure lists its questions and the records that decide
 * them, and leaves all the records in a file that {@code fabricwise record} takes.
 */
final class FailureReport implements BeforeEachCallback, TestExecutionExceptionHandler {
  private static final int LISTED_QUESTIONS = 5;

  private final Supplier<ClusterApi> api;
  private final List<String> questions = new ArrayList<>();
  private Instant began = Instant.EPOCH;

  FailureReport(Supplier<ClusterApi> api) {
    this.api = api;
  }

  @Override
  public void beforeEach(ExtensionContext test) {
    questions.clear();
    began = Instant.now();
  }

  Answer ask(Question question) throws IOException, InterruptedException {
    Instant asked = Instant.now();
    String outcome = "no answer";
    try {
      Answer answer = Lab.ask(api.get(), question);
      outcome = answer.missing() + " " + answer.causes() + " " + answer.loss();
      return answer;
    } finally {
      questions.add(asked + " took " + Duration.between(asked, Instant.now()) + ": " + outcome);
    }
  }

  @Override
  public void handleTestExecutionException(ExtensionContext test, Throwable failure)
      throws Throwable {
    List<String> report =
        new ArrayList<>(
            questions.subList(Math.max(0, questions.size() - LISTED_QUESTIONS), questions.size()));
    try {
      report.addAll(export());
    } catch (IOException | RuntimeException e) {
      report.add("no export: " + e);
    }
    failure.addSuppressed(new AssertionError(String.join("\n", report)));
    throw failure;
  }

  private List<String> export() throws IOException, InterruptedException {
    List<JsonNode> lines = new ArrayList<>();
    for (Status.Device device : ClusterApi.await(api.get().status()).devices()) {
      lines.addAll(Kernels.exportLines(device.device(), api.get()));
    }
    Path file = Files.createTempFile(Files.createDirectories(Path.of("target")), "frr", ".jsonl");
    Files.write(file, lines.stream().map(JsonNode::toString).toList());
    List<String> report = new ArrayList<>(List.of("all records: " + file.toAbsolutePath()));
    lines.stream()
        .filter(line -> !RecordJson.isProgress(line))
        .map(RecordJson::record)
        .filter(record -> record.time() > Times.of(began) && decides(record))
        .sorted(StateRecord.ORDER)
        .map(
            record ->
                "%s %s %s %s"
                    .formatted(
                        Times.format(record.time()), record.id(), record.op(), record.tuple()))
        .forEach(report::add);
    return report;
  }

  /** The links' events, and the target's routes and differences from the rules. */
  private static boolean decides(StateRecord record) {
    String relation = record.tuple().relation();
    return relation.equals(Relations.LINK_DOWN)
        || ((relation.equals(Relations.ROUTE) || record.op().isBase())
            && record.tuple().keyFields().containsValue(Plan.prefix(Fault.TARGET)));
  }
}
