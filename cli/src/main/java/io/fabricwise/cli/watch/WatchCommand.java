package io.fabricwise.cli.watch;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.fabricwise.cli.ask.IncidentsCommand;
import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.common.Target;
import io.fabricwise.cli.text.FabricText;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.answer.IncidentList;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "watch",
    description =
        "Announces each incident, with its cause, as it begins and ends. It runs until stopped.",
    footer = "%nExample: fabricwise watch --alertmanager http://alerts.example:9093")
public final class WatchCommand implements Callable<Integer> {
  private static final Duration PAUSE = Duration.ofMillis(500);

  /**
   * A node's first list reads the whole fabric, so a second is kept ready for the first's death.
   */
  private static final int NODES_ASKED = 2;

  @Mixin Target target = new Target();

  @Option(names = "--alertmanager", paramLabel = "URL", description = "Send to this Alertmanager.")
  @Nullable URI alertmanager;

  @Option(
      names = "--webhook",
      paramLabel = "URL",
      description = "Post JSON to this address. With neither, alerts are printed.")
  @Nullable URI webhook;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description = "Where to keep what has been sent (default: in the cluster folder).")
  @Nullable Path state;

  @Option(
      names = "--page",
      paramLabel = "URL",
      description = "The page's address, for links (default: the node that answered).")
  @Nullable URI page;

  private volatile @Nullable URI answering;

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(alertmanager == null || webhook == null, "give --alertmanager or --webhook, not both");
    URI url = alertmanager != null ? alertmanager : webhook;
    if (url == null) {
      return watch(new Announcer(incident -> Output.lines(FabricText.of(incident)), state));
    }
    require(
        url.getHost() != null
            && url.getUserInfo() == null
            && Set.of("http", "https").contains(String.valueOf(url.getScheme())),
        "give an address such as http://alerts.example:9093, with no user name");
    String name =
        "watch-"
            + Hashing.sha256().hashString(url.toString(), UTF_8).toString().substring(0, 12)
            + ".json";
    Function<IncidentList.Incident, Alert> alerts =
        incident -> Alert.of(incident, requireNonNull(page != null ? page : answering));
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      Receiver receiver =
          alertmanager != null
              ? new Alertmanager(http, url, alerts)
              : incident -> new Poster(http, url).post(alerts.apply(incident));
      return watch(
          new Announcer(receiver, state != null ? state : target.folder.path().resolve(name)));
    }
  }

  private int watch(Announcer announcer) throws IOException, InterruptedException {
    return target.talk(
        api -> {
          CompletableFuture<Integer> failure = new CompletableFuture<>();
          // Open alerts need a link before any node has answered.
          answering = api.preferring(0).lastAnswered();
          List<Thread> askers = new ArrayList<>();
          for (int node = 0; node < NODES_ASKED; node++) {
            int preferred = node;
            askers.add(
                Thread.ofVirtual()
                    .uncaughtExceptionHandler((_, error) -> failure.completeExceptionally(error))
                    .start(() -> keepAsking(api, preferred, announcer)));
          }
          try {
            return ClusterApi.await(failure);
          } finally {
            askers.forEach(Thread::interrupt);
          }
        });
  }

  private void keepAsking(ClusterApi any, int preferred, Announcer announcer) {
    String trouble = "";
    try {
      while (true) {
        String now = ask(any.preferring(preferred), preferred, announcer);
        if (preferred == 0 && !now.equals(trouble)) {
          Output.note(now.isEmpty() ? "Watching the whole fabric again." : now);
        }
        trouble = now;
        Thread.sleep(PAUSE);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns what is wrong, if anything. */
  private String ask(ClusterApi api, int asker, Announcer announcer) throws InterruptedException {
    try {
      announcer.remind();
      Map<String, String> window =
          announcer
              .since(Instant.now())
              .map(since -> Map.of("since", since.toString()))
              .orElse(Map.of());
      IncidentList list =
          Target.get(
              api.hedgingAfter(IncidentsCommand.PATIENCE), "incidents", window, IncidentList.class);
      answering = api.lastAnswered();
      announcer.take(asker, list);
      return list.complete()
          ? ""
          : "Data is missing, which may hide an incident. See 'fabricwise incidents'.";
    } catch (IOException e) {
      return "Trying again: " + e.getMessage();
    }
  }
}
