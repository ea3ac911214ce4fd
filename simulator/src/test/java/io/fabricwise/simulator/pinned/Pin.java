package io.fabricwise.simulator.pinned;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.diagnosis.memory.Effort;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One answer and what it cost. A round is a call of the history, with one read or many. */
record Pin(
    String question,
    String verdict,
    String digest,
    int reads,
    int rounds,
    int replays,
    int restarts) {
  static final String HEADING = "question verdict digest reads rounds replays restarts";

  static Answer ask(
      String name, Diagnoser diagnoser, History history, Question question, Consumer<Pin> pins) {
    Counting counted = new Counting(history);
    Effort effort = new Effort();
    Answer answer = effort.of(() -> diagnoser.why(counted, question));
    pins.accept(
        new Pin(
            name,
            answer.verdict() + (answer.complete() ? "" : "?"),
            Hashing.sha256().hashString(Json.write(answer), UTF_8).toString().substring(0, 12),
            counted.reads,
            counted.rounds,
            effort.replays(),
            effort.restarts()));
    return answer;
  }

  static Pin parse(String line) {
    List<String> words = Splitter.on(' ').splitToList(line);
    int[] counts = words.stream().skip(3).mapToInt(Integer::parseInt).toArray();
    return new Pin(
        words.get(0), words.get(1), words.get(2), counts[0], counts[1], counts[2], counts[3]);
  }

  /** Whether it is the same answer, at no higher a cost. */
  boolean keepsTo(Pin pinned) {
    return digest.equals(pinned.digest)
        && reads <= pinned.reads
        && rounds <= pinned.rounds
        && replays <= pinned.replays
        && restarts <= pinned.restarts;
  }

  @Override
  public String toString() {
    return "%s %s %s %s %s %s %s"
        .formatted(question, verdict, digest, reads, rounds, replays, restarts);
  }

  private static final class Counting extends ForwardingHistory<History> {
    int reads;
    int rounds;

    Counting(History history) {
      super(history);
    }

    private void count(int more) {
      reads += more;
      rounds += Math.min(1, more);
    }

    @Override
    public <T> List<Result<T>> read(List<? extends Read<? extends T>> some) {
      count(some.size());
      return history.read(some);
    }

    @Override
    public Map<RecordId, Lookup<StateRecord>> records(Collection<RecordId> ids) {
      count(ids.size());
      return history.records(ids);
    }

    @Override
    public List<Lookup<StateRecord>> range(RecordId first, int length) {
      count(length);
      return history.range(first, length);
    }

    @Override
    public Lookup<Packet> packet(PacketId id) {
      count(1);
      return history.packet(id);
    }
  }
}
