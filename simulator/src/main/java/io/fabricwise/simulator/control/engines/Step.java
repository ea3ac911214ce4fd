package io.fabricwise.simulator.control.engines;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.RecordId;
import io.fabricwise.rules.lang.Rule;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.control.devices.Fact;
import io.fabricwise.simulator.control.devices.MakeBeforeBreak.Phase;
import io.fabricwise.simulator.hosts.Codec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What one worker is told of one step of the controllers.
 *
 * @param seconds the scenario's
 * @param time the sender's
 */
public record Step(
    int worker,
    long number,
    Mode mode,
    List<Deploy> deploys,
    List<Fact> facts,
    double seconds,
    long time) {
  /**
   * The changes of a step that a worker holds until they are released.
   *
   * @param changesPaths whether any changes a group's members or a port
   * @param changesRoutes whether any changes a computed route
   * @param recordedAt the seconds ahead at which its apps record their own tuples
   */
  record Unsent(
      List<Phase> phases,
      List<Integer> switches,
      List<String> apps,
      boolean changesPaths,
      boolean changesRoutes,
      List<Double> recordedAt) {
    static final Unsent NOTHING =
        new Unsent(List.of(), List.of(), List.of(), false, false, List.of());
  }

  /** {@code turns} gives, by switch, how many seconds after the first it gets its part. */
  record Release(
      int worker, long step, List<Phase> phases, double seconds, Map<Integer, Double> turns) {
    double lateBy(int device) {
      return turns.getOrDefault(device, 0.0);
    }
  }

  /**
   * The last second at which released changes are sent, and all at which any is sent or applied.
   */
  record Timetable(double sentAt, List<Double> moments) {}

  /** When the step's changes reach the switches. */
  public enum Mode {
    /** With the first {@link #FILL}, so that every initial change precedes every route. */
    HOLD,
    /** At once, in any order. */
    FILL,
    /** Phase by phase, as all workers are told to. */
    LIVE
  }

  /** An app's rules as they now run, and the tuple that declares each, by its name. */
  public record Deploy(
      String app, List<Rule> rules, RecordId id, Map<String, RecordId> ruleTuples) {
    private static final Codec<Deploy> CODEC =
        new Codec<>(
            (out, deploy) -> {
              out.text(deploy.app);
              Codec.ID.write(out, deploy.id);
              out.texts(deploy.rules.stream().map(Rule::text).toList());
              deploy.rules.forEach(rule -> Codec.ID.write(out, deploy.tupleOf(rule.name())));
            },
            in -> {
              String app = in.text();
              RecordId id = Codec.ID.read(in);
              List<Rule> rules = in.texts().stream().map(text -> Schema.rule(app, text)).toList();
              Map<String, RecordId> tuples = new HashMap<>();
              rules.forEach(rule -> tuples.put(rule.name(), Codec.ID.read(in)));
              return new Deploy(app, rules, id, tuples);
            });

    Deploy only(Predicate<Rule> kept) {
      return new Deploy(app, rules.stream().filter(kept).toList(), id, ruleTuples);
    }

    RecordId tupleOf(String rule) {
      return requireNonNull(ruleTuples.get(rule));
    }
  }

  static final Codec<Step> CODEC =
      new Codec<>(
          (out, step) -> {
            out.unsigned(step.worker);
            out.unsigned(step.number);
            out.text(step.mode.name());
            Deploy.CODEC.list().write(out, step.deploys);
            Fact.CODEC.list().write(out, step.facts);
            Codec.SECONDS.write(out, step.seconds);
            out.signed(step.time);
          },
          in ->
              new Step(
                  (int) in.unsigned(),
                  in.unsigned(),
                  Mode.valueOf(in.text()),
                  Deploy.CODEC.list().read(in),
                  Fact.CODEC.list().read(in),
                  Codec.SECONDS.read(in),
                  in.signed()));
}
