package io.fabricwise.experiments.peers;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.experiments.load.Tape;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.codec.RecordJson;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Records as the rows of a table. An id is packed into one number that sorts by device and seq,
 * which is the cheapest key that a database could be given.
 */
final class Rows {
  private static final int SEQ_BITS = 32;
  private static final int INCARNATION_BITS = 8;

  private final List<String> devices;
  private final Map<String, Long> numbers = new HashMap<>();

  /** {@code texts} are op, relation, rule, key, value and source; the last three are JSON. */
  record Row(long id, long time, List<String> texts, List<Long> causes) {}

  Rows(List<String> devices) {
    this.devices = devices;
    devices.forEach(device -> numbers.put(device, (long) numbers.size()));
  }

  Row of(StateRecord record) {
    JsonNode json = RecordJson.toJson(record);
    return new Row(
        pack(record.id()),
        record.time(),
        List.of(
            json.path("op").asText(),
            record.tuple().relation(),
            record.rule(),
            json.path("key").toString(),
            json.path("value").toString(),
            json.path("source").toString()),
        Tape.causes(record).stream().map(this::pack).toList());
  }

  long pack(RecordId id) {
    long device = requireNonNull(numbers.get(id.device()));
    return (device << INCARNATION_BITS | id.incarnation()) << SEQ_BITS | id.seq();
  }

  RecordId unpack(long id) {
    return new RecordId(
        devices.get((int) (id >>> (SEQ_BITS + INCARNATION_BITS))),
        (id >>> SEQ_BITS) % (1L << INCARNATION_BITS),
        id % (1L << SEQ_BITS));
  }
}
