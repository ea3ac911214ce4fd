package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node that is back from a power loss can have copied a device's state before its counts. */
class CountsBehindTest {
  private record WithoutCounts(History whole) implements History {
    @Override
    public long now() {
      return whole.now();
    }

    @Override
    public Map<RecordId, Lookup<StateRecord>> records(Collection<RecordId> ids) {
      return whole.records(ids);
    }

    @Override
    public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
      List<Coverage.Life> justBegun = List.of(new Coverage.Life(1, micros(0), micros(0.5), 0));
      List<Result<T>> results = new ArrayList<>(whole.<T>read(reads));
      for (int i = 0; i < reads.size(); i++) {
        if (reads.get(i).stream() == StreamKind.COUNTS) {
          results.set(i, new Result<>(List.of(), new Coverage(justBegun, List.of(), true)));
        }
      }
      return results;
    }

    @Override
    public Lookup<Packet> packet(PacketId id) {
      return whole.packet(id);
    }
  }

  @Test
  void countsThatAreStillToBeCopiedAreNotGivenAsZero() {
    TinyFabric fabric = new TinyFabric();
    fabric.traffic(1, 25_347, 25_347);
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(2).addLine(12));
    History whole = fabric.through(100);
    Question question = Question.of("0", "2").during(instant(0), instant(10));

    Answer current = new Diagnoser().why(whole, question);
    Answer behind = new Diagnoser().why(new WithoutCounts(whole), question);

    assertThat(current.context().traffic().sent()).isEqualTo(25_347);
    assertThat(behind.missing()).isEmpty();
    assertThat(behind.context().traffic()).isNull();
    assertThat(behind.vertices()).isEqualTo(current.vertices());
  }
}
