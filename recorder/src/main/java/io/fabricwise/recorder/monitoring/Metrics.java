package io.fabricwise.recorder.monitoring;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.ServerBuilder;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.recorder.query.Workers;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Refusal;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** A node's {@code /metrics}, and the meters that move with each frame or request. */
public final class Metrics implements AutoCloseable {
  private static final MediaType TEXT_FORMAT =
      MediaType.PLAIN_TEXT_UTF_8.withParameter("version", "0.0.4");
  private static final Duration[] WAITS =
      LongStream.of(2, 5, 10, 20, 50, 100, 250, 500, 1_000, 2_500, 10_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final ExecutorService scrapes = Workers.pool("metrics", 1, 8);
  private final List<Runnable> surveys = new CopyOnWriteArrayList<>();
  private final Map<String, Timer> requestWaits = new ConcurrentHashMap<>();
  private final Map<Refusal.Why, Counter> refusals = new EnumMap<>(Refusal.Why.class);
  private final Timer frameWaits;
  private final Counter frameBytes;
  private final Counter completeAnswers;
  private final Counter incompleteAnswers;

  public Metrics(String clusterId, String node) {
    registry.config().commonTags("cluster", clusterId, "node", node);
    frameWaits =
        waits("fabricwise.frame.wait", "From a frame's arrival to its reply").register(registry);
    frameBytes =
        Counter.builder("fabricwise.received.bytes")
            .description("Bytes of the frames that agents have sent here")
            .register(registry);
    completeAnswers = answers(true);
    incompleteAnswers = answers(false);
    for (Refusal.Why why : Refusal.Why.values()) {
      if (why != Refusal.Why.UNRECOGNIZED) {
        refusals.put(
            why,
            Counter.builder("fabricwise.refused.batches")
                .description("Batches of agents that were not acknowledged")
                .tag("why", why.name().replace("WHY_", "").toLowerCase(Locale.ROOT))
                .register(registry));
      }
    }
    List.of(
            new JvmMemoryMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
  }

  private static Timer.Builder waits(String name, String description) {
    return Timer.builder(name).description(description).serviceLevelObjectives(WAITS);
  }

  private Counter answers(boolean complete) {
    return Counter.builder("fabricwise.answers")
        .description("Answers to why")
        .tag("complete", Boolean.toString(complete))
        .register(registry);
  }

  MeterRegistry registry() {
    return registry;
  }

  /** Has a survey run before each scrape. They all run on one thread. */
  public void beforeScrape(Runnable survey) {
    surveys.add(survey);
  }

  public void onFrameAnswered(int bytes, FrameReply reply, long waitedNanos) {
    frameBytes.increment(bytes);
    frameWaits.record(waitedNanos, TimeUnit.NANOSECONDS);
    for (Refusal refusal : reply.getRefusalsList()) {
      requireNonNull(refusals.get(refusal.getWhy())).increment();
    }
  }

  public void onAnswer(Answer answer) {
    (answer.complete() ? completeAnswers : incompleteAnswers).increment();
  }

  /** Adds the route, and times every request of the public API. */
  public void addTo(ServerBuilder server) {
    server.route().get("/metrics").build((_, _) -> HttpResponse.of(this::scrape, scrapes));
    server.decorator(
        (next, context, request) -> {
          // The route's own name, since a caller's path could be anything.
          String route = context.config().route().patternString();
          if (route.startsWith("/v1/") && !route.startsWith("/v1/peer/")) {
            var _ =
                context
                    .log()
                    .whenComplete()
                    .thenAccept(
                        log -> onRequest(route, log.responseStatus(), log.totalDurationNanos()));
          }
          return next.serve(context, request);
        });
  }

  private void onRequest(String route, HttpStatus status, long nanos) {
    requestWaits
        .computeIfAbsent(
            route + status.codeAsText(),
            _ ->
                waits("fabricwise.request.wait", "From an HTTP request's arrival to its reply")
                    .tags("route", route, "status", status.codeAsText())
                    .register(registry))
        .record(nanos, TimeUnit.NANOSECONDS);
  }

  private HttpResponse scrape() {
    surveys.forEach(Runnable::run);
    return HttpResponse.of(HttpStatus.OK, TEXT_FORMAT, registry.scrape());
  }

  /** Returns when no scrape is reading the store any more. */
  @Override
  public void close() {
    scrapes.shutdownNow();
    scrapes.close();
    registry.close();
  }
}
