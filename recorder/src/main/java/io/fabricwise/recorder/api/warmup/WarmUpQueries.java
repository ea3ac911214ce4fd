package io.fabricwise.recorder.api.warmup;

import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.diagnosis.memory.WorkingMemory;
import io.fabricwise.diagnosis.read.TableIndex;
import io.fabricwise.model.Priority;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.recorder.follow.Copies;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.Allowance;
import io.fabricwise.recorder.streams.Streams;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Practice questions after a node's start, so that the first real ones do not wait for classes to
 * load and code to be compiled. They are about real racks, some with a {@link PretendedFault}.
 * Nothing is recorded, and the answers are thrown away.
 */
public final class WarmUpQueries implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUpQueries.class);

  /** A smaller fabric's questions are quick even when cold. */
  private static final int LEAST_RACKS = 64;

  private static final int MOST_QUESTIONS = 600;
  private static final int MOST_UNDECIDED = 30;
  private static final long WINDOW = 10 * Times.SECOND;
  private static final long PAST = 3 * Times.SECOND;
  private static final PretendedFault.Kind[] FAULTS = PretendedFault.Kind.values();
  private static final Duration PAUSE = Duration.ofMillis(10);

  /** It rests so many times as long as it worked, since recording is cold too. */
  private static final int REST = 2;

  private static final Duration IDLE = Duration.ofSeconds(1);

  /** The more nodes share the real questions, the longer the gaps that are no lull. */
  private static final Duration YIELD_PER_NODE = Duration.ofMillis(20);

  private final Streams streams;
  private final History history;
  private final Copies copies;
  private final LongSupplier realQuestions;
  private final SplittableRandom random = new SplittableRandom();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("drill").daemon().factory());
  private List<Tuple> racks = List.of();
  private long realQuestionsSeen;
  private int asked;
  private int undecided;

  /** {@code realQuestions} counts those that the node has been asked. They are practice too. */
  public WarmUpQueries(
      History history, Copies copies, LongSupplier realQuestions, Streams streams) {
    this.streams = streams;
    this.copies = copies;
    this.history = history;
    this.realQuestions = realQuestions;
    stepAfter(IDLE);
  }

  private synchronized void stepAfter(Duration delay) {
    if (!thread.isShutdown()) {
      var _ = thread.schedule(this::step, delay.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void step() {
    long real = realQuestions.getAsLong();
    boolean inUse = real != realQuestionsSeen;
    realQuestionsSeen = real;
    if (asked + real >= Math.clamp(racks.size(), LEAST_RACKS, MOST_QUESTIONS)) {
      return;
    }
    boolean useful = false;
    long beganNanos = System.nanoTime();
    try {
      useful =
          !inUse
              && !streams.isStandingBy()
              && !Priority.BULK.givesWayAt(streams.delayMicros())
              && history.now() != 0
              && WorkingMemory.OF_THIS_PROCESS.answer(
                  () -> false, () -> Allowance.forRequest(() -> hasRacks() && ask()));
    } catch (RuntimeException e) {
      asked++;
      LOG.debug("A practice question failed", e);
    }
    Duration pause = PAUSE.plusNanos(REST * (System.nanoTime() - beganNanos));
    stepAfter(inUse ? YIELD_PER_NODE.multipliedBy(streams.nodes().size()) : useful ? pause : IDLE);
  }

  private boolean hasRacks() {
    if (racks.size() < LEAST_RACKS) {
      racks =
          history
              .read(
                  Read.Select.at(
                      Relations.INVENTORY_DEVICE, Relations.RACK, KeyFilter.ALL, history.now()))
              .items()
              .stream()
              .map(StateRecord::tuple)
              .toList();
    }
    return racks.size() >= LEAST_RACKS;
  }

  /** False if the source has no span of history yet, as while the first state is being loaded. */
  private boolean ask() {
    Tuple src = racks.get(random.nextInt(racks.size()));
    Tuple dst = racks.get(random.nextInt(racks.size()));
    String tor = src.text("switch");
    Coverage known = history.read(ClusterHistory.coverageOf(tor, 0)).coverage();
    // Recent and past windows are read in different ways.
    boolean healthy = asked % 3 == 0;
    long until = Math.max(known.completeThrough() - (healthy ? 0 : PAST), known.began());
    long since = Math.max(known.began(), until - WINDOW);
    boolean decidable = since < until;
    if (known.lives().isEmpty() || (!decidable && undecided++ >= MOST_UNDECIDED)) {
      return false;
    }
    asked++;
    Question question =
        Question.of(Long.toString(src.number("rack")), Long.toString(dst.number("rack")))
            .during(
                Times.instant(since),
                healthy && asked % 2 == 0 ? null : Times.instant(healthy ? history.now() : until));
    History seen =
        healthy
            ? history
            : new PretendedFault(
                history, tor, since + (until - since) / 4, FAULTS[random.nextInt(FAULTS.length)]);
    // The index has no pretended fault, and real questions must share nothing that came of one.
    TableIndex tables = copies.tables();
    Diagnoser diagnoser = new Diagnoser(healthy ? tables : tables.without(tor));
    var _ = Json.write(diagnoser.why(seen, question));
    return decidable;
  }

  /** Returns when no practice question is reading any more. */
  @Override
  public void close() {
    synchronized (this) {
      thread.shutdownNow();
    }
    thread.close();
  }
}
