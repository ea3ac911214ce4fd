package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that stalls can find a device unreachable in one read, and reach it in all the others. */
class FlakyReadsTest {
  private static final class Flaky implements History {
    private final History history;
    private int untilFailure;

    Flaky(History history, int untilFailure) {
      this.history = history;
      this.untilFailure = untilFailure;
    }

    @Override
    public long now() {
      return history.now();
    }

    @Override
    public Map<RecordId, Lookup<StateRecord>> records(Collection<RecordId> ids) {
      Map<RecordId, Lookup<StateRecord>> found = new HashMap<>(history.records(ids));
      for (RecordId id : ids) {
        if (untilFailure-- == 0 || found.get(id) instanceof Lookup.Missing) {
          found.put(id, new Lookup.Missing<>(Reason.UNREACHABLE));
        }
      }
      return found;
    }

    @Override
    public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
      List<Result<T>> results = new ArrayList<>(history.<T>read(reads));
      results.replaceAll(result -> untilFailure-- == 0 ? Result.unreachable() : result);
      return results;
    }

    @Override
    public Lookup<Packet> packet(PacketId id) {
      return history.packet(id);
    }
  }

  /** Under slow syncs no replica can say in time that a record does not exist yet. */
  @Test
  void anAnswerAboutThePastNeedsNoRecordBeyondTheMarks() {
    TinyFabric fabric = new TinyFabric();
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(5).addLine(12));
    Flaky history = new Flaky(fabric.through(20), -1);

    Answer answer =
        new Diagnoser().why(history, Question.of("0", "2").during(instant(4), instant(10)));

    assertThat(answer.causes()).hasSize(1);
    assertThat(answer.missing()).isEmpty();
  }

  /** The window begins before the spell, inside it, during its repair, and after it. */
  @ParameterizedTest
  @ValueSource(doubles = {4, 5.5, 6.1, 7})
  void whicheverReadFailsTheAnswerIsTheSameOrIncomplete(double since) {
    TinyFabric fabric = new TinyFabric();
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(5).addLine(12));
    RecordId repair = fabric.at(6).removeLine(12);
    fabric.at(6.2).underive("tor-2", deny(rack(2), 0), repair);
    fabric.traffic(8, 100, 100);
    History history = fabric.through(20);
    Question question = Question.of("0", "2").during(instant(since), instant(10));
    Diagnoser diagnoser = new Diagnoser();
    Answer truth = diagnoser.why(history, question);
    assertThat(truth.complete()).isTrue();

    for (int read = 0; ; read++) {
      Flaky flaky = new Flaky(history, read);
      Answer answer = diagnoser.why(flaky, question);
      if (answer.complete()) {
        assertThat(answer)
            .as("read %s fails", read)
            .usingRecursiveComparison()
            .ignoringFields("lagging")
            .isEqualTo(truth);
      }
      if (flaky.untilFailure >= 0) {
        assertThat(read).isPositive();
        return;
      }
    }
  }

  /** Its replica has the source's latest incarnation only, and cannot check with its peers. */
  @Test
  void aSourceWhoseEarlierIncarnationsMayBeMissingHasNoKnownFirstState() {
    MemoryHistory first = new TinyFabric().through(20);
    MemoryHistory whole = new MemoryHistory();
    for (String device : first.devices()) {
      long incarnation = device.equals("tor-0") ? 2 : 1;
      for (StateRecord each : first.export(device)) {
        RecordId id = new RecordId(device, incarnation, each.id().seq());
        whole.add(
            new StateRecord(
                id,
                each.time(),
                each.op(),
                each.tuple(),
                each.rule(),
                each.causes(),
                each.source()));
      }
      Coverage known = first.coverage(device, StreamKind.STATE);
      whole.mark(
          new StreamId(device, incarnation, StreamKind.STATE),
          known.began(),
          known.completeThrough());
    }
    History behind =
        new ForwardingHistory<History>(whole) {
          @Override
          public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
            List<Result<T>> results = new ArrayList<>(whole.<T>read(reads));
            for (int i = 0; i < reads.size(); i++) {
              Coverage coverage = results.get(i).coverage();
              if (reads.get(i).device().equals("tor-0")
                  && reads.get(i).stream() == StreamKind.STATE
                  && reads.get(i).since() < coverage.began()) {
                results.set(
                    i, new Result<>(results.get(i).items(), coverage.unsureOfItsBeginning()));
              }
            }
            return results;
          }
        };

    Question question = Question.of("0", "2").during(instant(-600), instant(10));

    assertThat(new Diagnoser().why(whole, question).missing()).isEmpty();
    assertThat(new Diagnoser().why(behind, question).missing())
        .containsExactly(new Missing("tor-0", Reason.UNREACHABLE));
  }
}
