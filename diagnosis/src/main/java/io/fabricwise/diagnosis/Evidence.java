package io.fabricwise.diagnosis;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** All that one question read, so that the same diagnosis can be repeated with no cluster. */
public final class Evidence implements History {
  private static final int FORMAT = 1;
  private static final String PART_MISSING = "a part of this evidence is missing";

  /**
   * A saved question's answer.
   *
   * @param repeated false if it is the answer that was saved, because this release's diagnosis
   *     reads something that the saving one did not, or does not know all of its fields
   * @param saved the answer that was given then
   */
  public record Outcome(Question question, Answer answer, boolean repeated, Answer saved) {
    /** The fields that differ from the saved answer's, by their names in JSON. */
    public List<String> differingFields() {
      return differing("", Json.MAPPER.valueToTree(answer), Json.MAPPER.valueToTree(saved))
          .toList();
    }

    private static Stream<String> differing(String path, JsonNode one, JsonNode other) {
      if (!one.isObject() || !other.isObject()) {
        return one.equals(other) ? Stream.empty() : Stream.of(path);
      }
      return Stream.concat(one.propertyStream(), other.propertyStream())
          .map(Map.Entry::getKey)
          .distinct()
          .flatMap(
              name ->
                  differing(
                      path.isEmpty() ? name : path + "." + name, one.path(name), other.path(name)));
    }
  }

  /** The file. Reads are keyed by their text, which names every one of their fields. */
  record Contents(
      int evidenceFormat,
      @Nullable Question question,
      @Nullable SavedAnswer answer,
      long now,
      SortedMap<RecordId, StateRecord> records,
      SortedMap<RecordId, Reason> missing,
      SortedMap<String, Result<StateRecord>> state,
      SortedMap<String, Result<Counts.PairRow>> traffic,
      SortedMap<String, Result<Counts.TransitRow>> transit,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<String, Result<PacketTally>> packets) {
    Contents {
      packets = Objects.requireNonNullElseGet(packets, TreeMap::new);
    }
  }

  private record Gist(Question question, SavedAnswer answer) {}

  /** It is shown without a diagnosis, so only its checksum stands between damage and the user. */
  record SavedAnswer(String json, long crc) {
    static SavedAnswer of(Answer answer) {
      String json = Json.write(answer);
      return new SavedAnswer(json, crcOf(json));
    }

    Answer read() {
      require(json != null && crcOf(json) == crc, "the answer in this evidence is damaged");
      return Json.readReply(json.getBytes(UTF_8), Answer.class);
    }

    private static long crcOf(String json) {
      CRC32C crc = new CRC32C();
      crc.update(json.getBytes(UTF_8));
      return crc.getValue();
    }
  }

  private final @Nullable History source;
  private final Contents contents;
  private boolean fellShort;

  private Evidence(@Nullable History source, Contents contents) {
    this.source = source;
    this.contents = contents;
  }

  /** Answers the question, and returns a file with the answer and all that was read for it. */
  public static byte[] gather(History history, Question question) {
    Evidence evidence = noting(history);
    // A new one, since reads that a cache saves would not be noted.
    return evidence.save(question, new Diagnoser().why(evidence, question));
  }

  /** Repeats the diagnosis in a file that {@link #gather} made. */
  public static Outcome repeat(byte[] file) {
    Evidence evidence;
    try {
      evidence = load(file);
    } catch (BadInputException unread) {
      if (!(unread.getCause() instanceof UnrecognizedPropertyException)) {
        throw unread;
      }
      // A later release wrote it. A diagnosis that passed over what that added could be wrong.
      Gist gist = Json.readReply(file, Gist.class);
      require(gist.question() != null && gist.answer() != null, PART_MISSING);
      Answer saved = gist.answer().read();
      return new Outcome(gist.question(), saved, false, saved);
    }
    Question question = requireNonNull(evidence.contents.question());
    Answer again = new Diagnoser().why(evidence, question);
    Answer saved = requireNonNull(evidence.contents.answer()).read();
    return evidence.fellShort()
        ? new Outcome(question, saved, false, saved)
        : new Outcome(question, again, true, saved);
  }

  private synchronized boolean fellShort() {
    return fellShort;
  }

  /** A history that notes what is read through it. A repeated read gets its first result. */
  private static Evidence noting(History history) {
    return new Evidence(
        history,
        new Contents(
            FORMAT,
            null,
            null,
            history.now(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>()));
  }

  private synchronized byte[] save(Question question, Answer answer) {
    return Json.write(
            new Contents(
                FORMAT,
                question,
                SavedAnswer.of(answer),
                contents.now(),
                contents.records(),
                contents.missing(),
                contents.state(),
                contents.traffic(),
                contents.transit(),
                contents.packets()))
        .getBytes(UTF_8);
  }

  private static Evidence load(byte[] file) {
    Contents contents = Json.readStored(file, "evidence_format", FORMAT, Contents.class);
    require(
        Stream.of(
                contents.question(),
                contents.answer(),
                contents.records(),
                contents.missing(),
                contents.state(),
                contents.traffic(),
                contents.transit())
            .allMatch(Objects::nonNull),
        PART_MISSING);
    contents
        .records()
        .forEach(
            (id, record) ->
                require(
                    record != null && record.id().equals(id),
                    "the evidence holds another record as %s",
                    id));
    return new Evidence(null, contents);
  }

  @Override
  public long now() {
    return contents.now();
  }

  @Override
  public synchronized Map<RecordId, Lookup<StateRecord>> records(Collection<RecordId> ids) {
    List<RecordId> unread =
        ids.stream()
            .filter(
                id -> !contents.records().containsKey(id) && !contents.missing().containsKey(id))
            .toList();
    fellShort |= source == null && !unread.isEmpty();
    if (source != null && !unread.isEmpty()) {
      Map<RecordId, Lookup<StateRecord>> found = source.records(unread);
      for (RecordId id : unread) {
        switch (requireNonNull(found.get(id))) {
          case Lookup.Found<StateRecord>(StateRecord record) -> contents.records().put(id, record);
          case Lookup.Missing<StateRecord>(Reason reason) -> contents.missing().put(id, reason);
        }
      }
    }
    Map<RecordId, Lookup<StateRecord>> found = new LinkedHashMap<>();
    for (RecordId id : ids) {
      StateRecord record = contents.records().get(id);
      found.put(
          id,
          record != null
              ? new Lookup.Found<>(record)
              : new Lookup.Missing<>(contents.missing().getOrDefault(id, Reason.UNREACHABLE)));
    }
    return found;
  }

  @Override
  public synchronized <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    List<Read<? extends T>> unread = new ArrayList<>(reads);
    unread.removeIf(read -> blockStore(read).containsKey(read.toString()));
    fellShort |= source == null && !unread.isEmpty();
    if (source != null && !unread.isEmpty()) {
      Iterator<Result<T>> results = source.<T>read(unread).iterator();
      unread.forEach(read -> keep(read, results.next()));
    }
    return reads.stream().map(this::<T>kept).toList();
  }

  @SuppressWarnings("unchecked") // Each kind of read fixes its own item type.
  private void keep(Read<?> read, Result<?> found) {
    Result<?> saved = read instanceof Read.Packets ? PacketTally.of((Result<Packet>) found) : found;
    blockStore(read).putIfAbsent(read.toString(), (Result<Object>) saved);
  }

  @SuppressWarnings("unchecked") // The same.
  private <T> Result<T> kept(Read<?> read) {
    Result<?> saved = blockStore(read).getOrDefault(read.toString(), Result.unreachable());
    return (Result<T>)
        (read instanceof Read.Packets packets
            ? PacketTally.packets(packets, (Result<PacketTally>) saved)
            : saved);
  }

  @SuppressWarnings("unchecked") // Each kind of read fixes its own item type.
  private <T> Map<String, Result<T>> blockStore(Read<?> read) {
    Map<String, ?> blockStore =
        switch (read) {
          case Read.Select _, Read.Latest _ -> contents.state();
          case Read.Traffic _ -> contents.traffic();
          case Read.Transit _ -> contents.transit();
          case Read.Packets _ -> contents.packets();
        };
    return (Map<String, Result<T>>) blockStore;
  }

  @Override
  public Lookup<Packet> packet(PacketId id) {
    return new Lookup.Missing<>(Reason.UNREACHABLE);
  }
}
