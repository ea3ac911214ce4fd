package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.SetMultimap;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Some records with all their ancestors, unless something is {@code missing}.
 *
 * @param vertices by time, device and sequence
 * @param ambiguous for a vertex that was cited by key, the later versions that may have been meant
 */
public record Proof(
    List<Vertex> vertices, List<Missing> missing, SetMultimap<RecordId, StateRecord> ambiguous) {
  /**
   * The shortest way from an ancestor down to one of the records, the earlier of them preferred.
   * Empty if it is an ancestor of none.
   */
  public List<RecordId> chain(RecordId ancestor, List<RecordId> records) {
    Map<RecordId, Vertex> byId =
        vertices.stream().collect(Collectors.toMap(Vertex::id, each -> each));
    Map<RecordId, RecordId> effectOf = new HashMap<>();
    for (RecordId record : records) {
      Deque<RecordId> queue = new ArrayDeque<>(List.of(record));
      effectOf.put(record, record);
      while (!queue.isEmpty() && !effectOf.containsKey(ancestor)) {
        Vertex vertex = byId.get(queue.remove());
        if (vertex != null) {
          vertex.causes().stream()
              .filter(cause -> effectOf.putIfAbsent(cause, vertex.id()) == null)
              .forEach(queue::add);
        }
      }
      if (effectOf.containsKey(ancestor)) {
        List<RecordId> chain = new ArrayList<>(List.of(ancestor));
        while (!chain.getLast().equals(record)) {
          chain.add(requireNonNull(effectOf.get(chain.getLast())));
        }
        return chain;
      }
    }
    return List.of();
  }
}
