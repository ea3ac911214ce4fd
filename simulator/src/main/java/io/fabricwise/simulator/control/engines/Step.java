package io.fabricwise.simulator.control.engines;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.RecordId;
import io.fabricwise.rules.lang.Rule;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.control.devices.Fact;
import io.fabricwise.simulator.hosts.Codec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What one worker is told of one step of the controllers.
 *
 * @param time the sender's
 */
public record Step(int worker, Mode mode, List<Deploy> deploys, List<Fact> facts, long time) {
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
            out.text(step.mode.name());
            Deploy.CODEC.list().write(out, step.deploys);
            Fact.CODEC.list().write(out, step.facts);
            out.signed(step.time);
          },
          in ->
              new Step(
                  (int) in.unsigned(),
                  Mode.valueOf(in.text()),
                  Deploy.CODEC.list().read(in),
                  Fact.CODEC.list().read(in),
                  in.signed()));
}
