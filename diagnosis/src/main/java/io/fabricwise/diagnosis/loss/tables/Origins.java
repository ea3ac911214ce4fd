package io.fabricwise.diagnosis.loss.tables;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Ancestry.Link;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** Follows records, trigger by trigger, to the base changes that set them off. */
public final class Origins {
  private Origins() {}

  /** Whether a link or switch went down. A feed with no monitor has only the port to say so. */
  static boolean isFailure(StateRecord origin) {
    String relation = origin.tuple().relation();
    if (origin.source() instanceof Source.Event event) {
      return event.event().equals(Source.Event.LINK_DOWN)
          || event.event().equals(Source.Event.SWITCH_DOWN);
    }
    return origin.source() == null
        && relation.equals(origin.op().adds() ? Relations.PORT_DOWN : Relations.LINK);
  }

  public static boolean isRecovery(StateRecord origin) {
    if (origin.source() instanceof Source.Event event) {
      return event.event().equals(Source.Event.LINK_UP)
          || event.event().equals(Source.Event.SWITCH_UP);
    }
    return origin.op().removes() && origin.tuple().relation().equals(Relations.PORT_DOWN);
  }

  /** Whether it is an edit, a deploy or an event, and not a timer or of unknown origin. */
  public static boolean isChange(StateRecord origin) {
    return origin.source() instanceof Source.Line
        || origin.source() instanceof Source.Deploy
        || origin.source() instanceof Source.Event;
  }

  /** The ends of these records' chains of triggers, in order, and where a chain broke off. */
  public static Known<List<StateRecord>> of(Ancestry ancestry, Collection<StateRecord> records) {
    Collection<Link> links = byRecord(ancestry, records).values();
    List<MissingEvidence> lacks = new ArrayList<>(0);
    List<StateRecord> ends = new ArrayList<>(1);
    Set<RecordId> ids = new HashSet<>();
    for (Link link : links) {
      if (link instanceof Link.Broken(Missing missing)) {
        lacks.add(MissingEvidence.of(missing));
      } else if (link instanceof Link.To(StateRecord end) && ids.add(end.id())) {
        ends.add(end);
      }
    }
    ends.sort(StateRecord.ORDER);
    return new Known<>(ends, lacks);
  }

  /** The same ends, and those that any other reading of the citations on the way would give. */
  public static List<StateRecord> byAnyReading(Ancestry ancestry, Collection<StateRecord> records) {
    Set<RecordId> followed = new HashSet<>();
    List<StateRecord> ends = new ArrayList<>();
    Collection<StateRecord> starts = records;
    while (!starts.isEmpty()) {
      List<StateRecord> rivals = new ArrayList<>();
      BiConsumer<StateRecord, StateRecord> noteRivals =
          (effect, trigger) ->
              ancestry
                  .rivalsOfCauses(effect)
                  .filter(rival -> mayHaveSetOff(rival, effect, trigger))
                  .filter(rival -> followed.add(rival.id()))
                  .forEach(rivals::add);
      ends.addAll(Ancestry.found(climb(ancestry, starts, noteRivals).values()));
      starts = rivals;
    }
    return ends.stream().distinct().sorted(StateRecord.ORDER).toList();
  }

  /** Another version of the trigger may have, and so may a new rule if the trigger is old. */
  private static boolean mayHaveSetOff(StateRecord rival, StateRecord effect, StateRecord trigger) {
    return (rival.device().equals(trigger.device())
            && rival.tuple().key().equals(trigger.tuple().key()))
        || (isCode(rival)
            && rival.time() > trigger.time()
            && trigger.time() <= effect.time() - Durations.CLOCK_SKEW);
  }

  /** When the first of the changes behind these records was made, if any was. */
  public static OptionalLong madeAt(Ancestry ancestry, Collection<StateRecord> records) {
    for (StateRecord origin : of(ancestry, records).value()) {
      if (isChange(origin)) {
        return OptionalLong.of(origin.time());
      }
    }
    return OptionalLong.empty();
  }

  /**
   * The earliest time on these records' chains of triggers, if clocks differ so that some effect on
   * them is dated before its cause. The change had been made by then.
   */
  public static OptionalLong madeDespiteClocks(Ancestry ancestry, Collection<StateRecord> records) {
    LongSummaryStatistics times = new LongSummaryStatistics();
    AtomicBoolean backwards = new AtomicBoolean();
    climb(
        ancestry,
        records,
        (effect, cause) -> {
          times.accept(Math.min(effect.time(), cause.time()));
          backwards.compareAndSet(false, effect.time() < cause.time());
        });
    return backwards.get() ? OptionalLong.of(times.getMin()) : OptionalLong.empty();
  }

  /** For each record, the end of its chain of triggers. */
  public static Map<RecordId, Link> byRecord(Ancestry ancestry, Collection<StateRecord> records) {
    Map<RecordId, Link> known = ancestry.origins();
    if (!Iterables.all(records, record -> known.containsKey(record.id()))) {
      known.putAll(climb(ancestry, records, (_, _) -> {}));
    }
    Map<RecordId, Link> found = new LinkedHashMap<>();
    records.forEach(record -> found.put(record.id(), requireNonNull(known.get(record.id()))));
    return found;
  }

  private static Map<RecordId, Link> climb(
      Ancestry ancestry,
      Collection<StateRecord> records,
      BiConsumer<StateRecord, StateRecord> eachStep) {
    Map<RecordId, Step> steps = steps(ancestry, records);
    Map<RecordId, Link> reached = LinkedHashMap.newLinkedHashMap(records.size());
    for (StateRecord start : records) {
      Set<RecordId> passed = new HashSet<>();
      Link link = new Link.To(start);
      while (link instanceof Link.To(StateRecord record) && !record.causes().isEmpty()) {
        if (passed.size() == Ancestry.MAX_VERTICES) {
          link = new Link.Broken(new Missing(record.device(), Reason.TOO_LARGE));
        } else if (passed.add(record.id())) {
          Step step = requireNonNull(steps.get(record.id()));
          link = step.trigger();
          if (link instanceof Link.To(StateRecord cause)) {
            eachStep.accept(step.effect(), cause);
          }
        } else {
          break;
        }
      }
      reached.put(start.id(), link);
    }
    return reached;
  }

  private record Step(StateRecord effect, Link trigger) {}

  /** Reads a level at a time. A rollout's chains soon meet, and each step is taken once. */
  private static Map<RecordId, Step> steps(Ancestry ancestry, Collection<StateRecord> records) {
    Map<RecordId, Step> steps = new HashMap<>();
    Collection<StateRecord> level = records;
    for (int depth = 0; !level.isEmpty() && depth < Ancestry.MAX_VERTICES; depth++) {
      Map<RecordId, StateRecord> effects = new LinkedHashMap<>();
      for (StateRecord record : level) {
        if (!record.causes().isEmpty() && !steps.containsKey(record.id())) {
          effects.computeIfAbsent(record.id(), _ -> withPossibleTriggers(record));
        }
      }
      if (effects.isEmpty()) {
        break;
      }
      Iterator<List<Link>> causes = ancestry.causes(List.copyOf(effects.values())).iterator();
      level = new ArrayList<>(effects.size());
      for (StateRecord effect : effects.values()) {
        Link trigger = trigger(causes.next());
        steps.put(effect.id(), new Step(effect, trigger));
        if (trigger instanceof Link.To(StateRecord cause)) {
          level.add(cause);
        }
      }
    }
    return steps;
  }

  /**
   * The first cause, and the last two, where a rule and its deploy stand. A count has thousands.
   */
  private static StateRecord withPossibleTriggers(StateRecord record) {
    if (record.causes().size() <= 3) {
      return record;
    }
    List<Cause> causes = new ArrayList<>(record.causes());
    causes.subList(1, Math.max(1, causes.size() - 2)).clear();
    return new StateRecord(
        record.id(),
        record.time(),
        record.op(),
        record.tuple(),
        record.rule(),
        causes,
        record.source());
  }

  /** The first cause, unless the rule is newer: a rule that is deployed fires on old tuples. */
  private static Link trigger(List<Link> causes) {
    Link trigger = causes.getFirst();
    for (Link link : causes) {
      if (trigger instanceof Link.To(StateRecord first)
          && link instanceof Link.To(StateRecord cause)
          && isCode(cause)
          && cause.time() > first.time()) {
        trigger = link;
      }
    }
    return trigger;
  }

  private static boolean isCode(StateRecord record) {
    String relation = record.tuple().relation();
    return relation.equals(Relations.RULE) || relation.equals(Relations.DEPLOY);
  }
}
