package io.fabricwise.simulator.control.config;

import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.ChangeRate;
import io.fabricwise.simulator.scenario.Names;
import io.fabricwise.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Harmless changes. Each edits a config line, which the rules carry to a slice of switches. The
 * next line is drawn from those that serve whichever shares are behind, so every share is met
 * whatever the slices' sizes.
 *
 * <p>Where other machines have some of the lines, a trial on samples of them all shows what falls
 * to this one.
 */
public final class Background {
  private static final int TRIAL_EDITS = 200_000;

  /** A share of the changes that is to come from certain lines. */
  private static final class Share {
    private final double wanted;
    private final Predicate<BackgroundLine> covers;
    private long made;

    Share(double wanted, Predicate<BackgroundLine> covers) {
      this.wanted = wanted;
      this.covers = covers;
    }
  }

  /** This machine's lines, and the fraction of all changes that they make. */
  private record Part(Mix mix, double fraction) {}

  private record Edit(BackgroundLine line, long draw) {
    int changes() {
      return line.changes(draw);
    }
  }

  /** A worker has one rule engine for the tenants' lines, and one for the others. */
  private record Engine(int worker, boolean tenants) {}

  /** Draws from some lines. Guarded by its own lock. */
  private static final class Mix {
    private final List<BackgroundLine> lines;
    private final List<Share> shares;
    private final SplittableRandom random;
    private final Map<List<Boolean>, List<List<BackgroundLine>>> pools = new HashMap<>();
    private long made;

    /** Changes made less changes expected, not yet reported: a retagged route may be withdrawn. */
    final AtomicLong surplus = new AtomicLong();

    Mix(List<BackgroundLine> lines, List<Share> shares, long seed) {
      this.lines = lines;
      this.shares = shares;
      random = new SplittableRandom(seed);
    }

    synchronized Edit next() {
      List<Boolean> behind =
          shares.stream().map(share -> share.made < share.wanted * (made + 1)).toList();
      List<List<BackgroundLine>> slices = pools.computeIfAbsent(behind, this::pool);
      List<BackgroundLine> slice = slices.get(random.nextInt(slices.size()));
      Edit edit = new Edit(slice.get(random.nextInt(slice.size())), random.nextLong());
      made += edit.changes();
      shares.stream()
          .filter(share -> share.covers.test(edit.line()))
          .forEach(share -> share.made += edit.changes());
      return edit;
    }

    /**
     * The lines, by slice, that serve the shares that are behind and no others. Where none does all
     * of that, earlier shares come first.
     */
    private List<List<BackgroundLine>> pool(List<Boolean> behind) {
      List<BackgroundLine> pool = lines;
      for (boolean wanted : new boolean[] {true, false}) {
        for (int i = 0; i < shares.size(); i++) {
          Predicate<BackgroundLine> covers = shares.get(i).covers;
          if (behind.get(i) == wanted) {
            List<BackgroundLine> fewer =
                pool.stream().filter(line -> covers.test(line) == wanted).toList();
            pool = fewer.isEmpty() ? pool : fewer;
          }
        }
      }
      return List.copyOf(
          pool.stream()
              .collect(
                  Collectors.groupingBy(
                      line -> line.slice().number(), TreeMap::new, Collectors.toList()))
              .values());
    }
  }

  private final Scenario scenario;
  private final Fabric fabric;
  private final List<BackgroundLine> lines;
  private final List<BackgroundLine> samples;
  private final Predicate<Slices.Slice> isOwn;
  private final DoubleSupplier clock;
  private final Editor editor;
  private final Part steady;
  private final Map<Engine, EditQueue> queues = new ConcurrentHashMap<>();
  private final Map<Names, Part> bursts = new ConcurrentHashMap<>();

  private volatile boolean deferred;

  /** Edits a line with a draw, as of a second, and returns the number of changes. */
  public interface Editor {
    int edit(BackgroundLine line, long draw, double seconds);
  }

  public Background(
      Scenario scenario,
      Fabric fabric,
      List<BackgroundLine> lines,
      List<BackgroundLine> samples,
      Predicate<Slices.Slice> isOwn,
      DoubleSupplier clock,
      Editor editor) {
    this.scenario = scenario;
    this.fabric = fabric;
    this.lines = lines;
    this.samples = samples;
    this.isOwn = isOwn;
    this.clock = clock;
    this.editor = editor;
    List<Share> shares = new ArrayList<>(ofKinds());
    for (ChangeRate.Hot hot : scenario.changeRate().hot()) {
      Set<String> apps =
          Schema.APPS.stream().filter(app -> isApp(hot, app)).collect(Collectors.toSet());
      shares.add(
          new Share(
              hot.share(), apps.isEmpty() ? on(hot.devices()) : line -> apps.contains(line.app())));
    }
    steady = part(_ -> true, shares, scenario.seed() + 1);
  }

  private Part part(Predicate<BackgroundLine> among, List<Share> shares, long seed) {
    List<BackgroundLine> own = lines.stream().filter(among).toList();
    List<BackgroundLine> all = samples.stream().filter(among).toList();
    if (all.stream().map(BackgroundLine::slice).allMatch(isOwn)) {
      return new Part(new Mix(own, shares, seed), 1);
    }
    var trial = new Mix(all, shares, seed);
    List<Edit> edits =
        Stream.generate(trial::next)
            .limit(TRIAL_EDITS)
            .filter(edit -> isOwn.test(edit.line().slice()))
            .toList();
    double made = changes(edits, _ -> true);
    List<Share> here =
        shares.stream()
            .map(share -> new Share(changes(edits, share.covers) / made, share.covers))
            .toList();
    return new Part(new Mix(own, here, seed), made / trial.made);
  }

  private static double changes(List<Edit> edits, Predicate<BackgroundLine> covers) {
    return edits.stream().filter(edit -> covers.test(edit.line())).mapToInt(Edit::changes).sum();
  }

  static boolean isApp(ChangeRate.Hot hot, String app) {
    return hot.devices().patterns().stream().allMatch(pattern -> pattern.startsWith("app-"))
        && hot.devices().matches(Schema.device(app));
  }

  private List<Share> ofKinds() {
    return List.of(
        new Share(scenario.changeRate().inUseShare(), BackgroundLine.Tag.class::isInstance),
        new Share(
            scenario.changeRate().rerouteShare(), BackgroundLine.Preference.class::isInstance));
  }

  private Predicate<BackgroundLine> on(Names devices) {
    Set<Integer> switches = new HashSet<>(fabric.matching(devices));
    return line -> switches.contains(line.slice().switches().getFirst());
  }

  /** From now on, edits wait for {@link #runEdits}. Each keeps its own second. */
  public void deferEdits() {
    deferred = true;
  }

  public void runEdits(int worker, boolean tenants) {
    queue(worker, tenants).runSome();
  }

  private EditQueue queue(int worker, boolean tenants) {
    return queues.computeIfAbsent(new Engine(worker, tenants), _ -> new EditQueue());
  }

  public long steady(long changes) {
    return make(steady, changes);
  }

  /** The devices are switches that receive the burst, or apps that cause it. */
  public long burst(long changes, Names devices) {
    Part part =
        bursts.computeIfAbsent(
            devices,
            _ -> {
              Predicate<BackgroundLine> hit =
                  on(devices).or(line -> devices.matches(Schema.device(line.app())));
              return part(hit, ofKinds(), scenario.seed() + 2);
            });
    return make(part, changes);
  }

  /** Both numbers are for the whole fabric. */
  private long make(Part part, long changes) {
    return part.fraction() == 0
        ? changes
        : Math.round(
            make(part.mix(), (long) Math.ceil(changes * part.fraction())) / part.fraction());
  }

  private long make(Mix mix, long changes) {
    long asked = 0;
    while (asked < changes && !mix.lines.isEmpty()) {
      Edit edit = mix.next();
      asked += edit.changes();
      BackgroundLine line = edit.line();
      double seconds = clock.getAsDouble();
      EditQueue queue = queue(line.slice().worker(), line instanceof BackgroundLine.Tenant);
      queue.add(
          edit.changes(),
          () -> mix.surplus.addAndGet(editor.edit(line, edit.draw(), seconds) - edit.changes()));
      if (!deferred) {
        queue.runSome();
      }
    }
    return asked + mix.surplus.getAndSet(0);
  }
}
