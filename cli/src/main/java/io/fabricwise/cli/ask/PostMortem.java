package io.fabricwise.cli.ask;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.html.HtmlEscapers;
import com.google.common.io.Resources;
import io.fabricwise.cli.common.Target;
import io.fabricwise.cli.text.AnswerText;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One file with the page's view of an answer, and the replies that this view would ask for. */
final class PostMortem {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{\\{(\\w+)}}");
  private static final int MOST_PAIRS = 1000;

  /** As the page's saved.ts reads it. */
  record Saved(
      String route, Map<String, String> about, @Nullable Object reply, @Nullable String error) {}

  private final Answer answer;
  private final Map<String, String> question;
  private final List<Saved> replies = new ArrayList<>();

  PostMortem(Answer answer, Map<String, String> question) {
    this.answer = answer;
    this.question = question;
    replies.add(new Saved("why", Map.of(), answer, null));
  }

  /** A reply that cannot be had is shown as its error. The answer stands without it. */
  void askAbout(ClusterApi api) throws InterruptedException {
    String until = answer.window().until().toString();
    Map<String, String> traffic = new TreeMap<>(question);
    traffic.keySet().retainAll(List.of("src", "dst"));
    traffic.put("since", answer.window().since().toString());
    traffic.put("until", until);
    ask(api, "traffic", Map.of(), traffic);
    if (answer.verdict() == Verdict.NO_FAULT) {
      ask(api, "trace", Map.of(), WhyCommand.waysOf(question, answer));
    }
    for (RootCause cause : answer.causes()) {
      Map<String, String> change = Map.of("change", cause.vertex().toString());
      ask(api, "impact", change, Map.of("until", until, "limit", Integer.toString(MOST_PAIRS)));
      if (cause instanceof RootCause.Config line) {
        askForNeighbours(api, line);
      }
    }
  }

  private void askForNeighbours(ClusterApi api, RootCause.Config line) throws InterruptedException {
    // A removed line has its number in the file as it was before.
    Instant at =
        line.change() == RootCause.Change.REMOVED ? line.time().minusMillis(1) : line.time();
    ask(
        api,
        "lines",
        Map.of(
            "device", line.vertex().device(),
            "file", line.file(),
            "line", Integer.toString(line.line())),
        Map.of("at", at.toString()));
  }

  private void ask(
      ClusterApi api, String route, Map<String, String> about, Map<String, String> further)
      throws InterruptedException {
    Map<String, String> parameters = new TreeMap<>(about);
    parameters.putAll(further);
    try {
      replies.add(
          new Saved(route, about, Target.get(api, route, parameters, JsonNode.class), null));
    } catch (IOException | BadInputException e) {
      replies.add(new Saved(route, about, null, e.getMessage()));
    }
  }

  void write(Path file) throws IOException {
    Map<String, String> parts =
        Map.of(
            "saved", Json.write(replies),
            "text", String.join("\n", AnswerText.of(answer, false)),
            "licences", new String(resource("LICENSES"), UTF_8),
            "style", Base64.getEncoder().encodeToString(resource("report.css")),
            "script", Base64.getEncoder().encodeToString(resource("report.js")));
    String html =
        PLACEHOLDER
            .matcher(new String(resource("report.html"), UTF_8))
            .replaceAll(
                name ->
                    Matcher.quoteReplacement(
                        HtmlEscapers.htmlEscaper()
                            .escape(requireNonNull(parts.get(name.group(1))))));
    PrivateFiles.write(file, html.getBytes(UTF_8));
  }

  private static byte[] resource(String name) throws IOException {
    URL found = PostMortem.class.getResource("/io/fabricwise/page/" + name);
    require(found != null, "this command was built without the page: see docs/page.md");
    return Resources.toByteArray(requireNonNull(found));
  }
}
