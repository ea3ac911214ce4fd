package io.fabricwise.simulator.control.engines;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.fabricwise.simulator.control.config.Background;
import io.fabricwise.simulator.control.config.BackgroundLine;
import io.fabricwise.simulator.control.config.ConfigRepository;
import io.fabricwise.simulator.control.config.Division;
import io.fabricwise.simulator.control.config.FirstConfig;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.control.devices.Fact;
import io.fabricwise.simulator.control.devices.MakeBeforeBreak.Phase;
import io.fabricwise.simulator.control.devices.Network;
import io.fabricwise.simulator.control.devices.Switches;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.hosts.Call;
import io.fabricwise.simulator.hosts.Call.Nothing;
import io.fabricwise.simulator.hosts.Codec;
import io.fabricwise.simulator.hosts.Hosts;
import io.fabricwise.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The workers that this share runs, and the way to those of the others. */
public final class Workers {
  private static final int PARALLEL_FROM_SWITCHES = 1000;
  static final int FACTS_PER_LOAD_STEP = 32;

  /** The padding of the files, which no rule reads. */
  private static final String UNREAD = "label_line";

  record Release(int worker, Phase phase) {}

  private static final Call<Step, List<Phase>> STEP =
      new Call<>("step", Step.CODEC, Codec.json(Phase.class).list());
  private static final Call<Release, Nothing> RELEASE =
      Call.order("release", Codec.json(Release.class));
  private static final Call<Nothing, Nothing> CONFIGURE = Call.query("configure", Codec.NOTHING);
  private static final Call<Nothing, Nothing> FILL_TENANTS =
      Call.query("fill-tenants", Codec.NOTHING);

  private final Scenario scenario;
  private final Fabric fabric;

  private final Network network;
  private final Hosts hosts;
  private final Division division;
  private final Switches switches;
  private final Map<Integer, Worker> own = new TreeMap<>();
  private final Map<Integer, List<Fact>> firstTenants = new ConcurrentHashMap<>();
  private final Map<Integer, List<BackgroundLine>> lines = new ConcurrentSkipListMap<>();
  private volatile @Nullable Background background;
  private CompletableFuture<?> filling = CompletableFuture.completedFuture(null);

  /** An only worker keeps its lines in the {@code shared} files. */
  public Workers(
      Scenario scenario,
      Fabric fabric,
      Network network,
      Hosts hosts,
      Division division,
      Switches switches,
      ConfigRepository shared) {
    this.scenario = scenario;
    this.fabric = fabric;

    this.network = network;
    this.hosts = hosts;
    this.division = division;
    this.switches = switches;
    for (int number = 0; number < division.workers(); number++) {
      if (division.shareOf(number, hosts) == hosts.here()) {
        var config = division.divided() ? new ConfigRepository(network, number) : shared;
        own.put(number, new Worker(fabric, network, switches, division.switchesOf(number), config));
      }
    }
    hosts.serve(
        STEP,
        step -> {
          network.observe(step.time());
          return worker(step.worker()).take(step);
        });
    hosts.obey(RELEASE, release -> worker(release.worker()).release(release.phase()));
    hosts.obey(CONFIGURE, _ -> each(own.keySet()).forEach(this::configure));
    hosts.obey(FILL_TENANTS, _ -> fillOwnTenants());
  }

  private Worker worker(int number) {
    return requireNonNull(own.get(number));
  }

  /** A small fabric runs on one thread, so that its record numbers repeat from run to run. */
  private <T> Stream<T> each(Collection<T> items) {
    return isLarge() ? List.copyOf(items).parallelStream() : items.stream();
  }

  private boolean isLarge() {
    return fabric.size() >= PARALLEL_FROM_SWITCHES;
  }

  /** Starts a step of the load, which goes on while the caller derives the next. */
  void fill(List<Step> steps) {
    Hosts.await(filling);
    filling =
        CompletableFuture.runAsync(
            () -> take(steps), isLarge() ? Thread.ofPlatform().daemon()::start : Runnable::run);
  }

  /** Has each of these workers take its step. No phase begins until the one before is over. */
  void take(List<Step> steps) {
    List<List<Phase>> waiting = call(STEP, steps, Step::worker);
    for (Phase phase : Phase.values()) {
      List<Release> releases =
          IntStream.range(0, steps.size())
              .filter(i -> waiting.get(i).contains(phase))
              .mapToObj(i -> new Release(steps.get(i).worker(), phase))
              .toList();
      call(RELEASE, releases, Release::worker);
    }
  }

  private <Q, R> List<R> call(Call<Q, R> call, List<Q> requests, ToIntFunction<Q> workerOf) {
    List<CompletableFuture<R>> replies =
        each(requests)
            .map(
                request ->
                    hosts.send(
                        division.shareOf(workerOf.applyAsInt(request), hosts), call, request))
            .toList();
    return replies.stream().map(Hosts::await).toList();
  }

  /** Records the first revision of the workers' own files. */
  public void configure() {
    hosts.all(CONFIGURE);
  }

  private void configure(int number) {
    // Also those with nothing to say yet: a question that finds no such device cannot rule it out.
    Schema.APPS.forEach(app -> network.log(Schema.device(app) + "-" + number));
    commit(
        number,
        FirstConfig.ofWorker(scenario, fabric, division, number),
        facts -> worker(number).take(load(number, Step.Mode.HOLD, facts)));
  }

  /**
   * Commits files with the lines of a worker of this share. All but the tenants' go to {@code
   * rules}.
   */
  public void commit(int number, FirstConfig first, Consumer<List<Fact>> rules) {
    lines.put(number, first.background());
    List<Fact> tenants = new ArrayList<>();
    first
        .files()
        .forEach(
            (app, file) -> {
              List<Fact> facts = worker(number).config().commit(app, file, _ -> {});
              facts.stream().filter(Worker::isTenants).forEach(tenants::add);
              rules.accept(
                  facts.stream()
                      .filter(
                          fact ->
                              !Worker.isTenants(fact) && !fact.tuple().relation().equals(UNREAD))
                      .toList());
            });
    firstTenants.put(number, tenants);
  }

  private static Step load(int worker, Step.Mode mode, List<Fact> facts) {
    return new Step(worker, mode, List.of(), facts, 0);
  }

  /** Ends the load, and returns once the switches have it all. */
  void fillTenants() {
    Hosts.await(filling);
    hosts.all(FILL_TENANTS);
  }

  private void fillOwnTenants() {
    each(own.keySet())
        .forEach(
            number ->
                Lists.partition(requireNonNull(firstTenants.remove(number)), FACTS_PER_LOAD_STEP)
                    .forEach(part -> worker(number).take(load(number, Step.Mode.FILL, part))));
    switches.flush();
    List<BackgroundLine> all = lines.values().stream().flatMap(List::stream).toList();
    background =
        new Background(
            scenario,
            fabric,
            all,
            hosts.count() == 1 ? all : FirstConfig.samples(scenario, fabric, division),
            slice -> own.containsKey(slice.worker()),
            line -> worker(line.slice().worker()).edit(line));
  }

  public Background background() {
    return requireNonNull(background, "load first");
  }
}
