package io.fabricwise.diagnosis.read;

import com.google.common.base.Suppliers;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The fields that the inventory declares to have no bearing on forwarding. History cannot be
 * rewritten, so today's declarations hold for all of it. They are read only once one is needed.
 */
final class Remarks {
  private final Supplier<Set<Tuple.Key>> declared;

  Remarks(History history) {
    declared =
        Suppliers.memoize(
            () ->
                history
                    .read(
                        Read.Select.at(
                            Relations.INVENTORY_DEVICE,
                            Relations.REMARK,
                            KeyFilter.ALL,
                            history.now()))
                    .items()
                    .stream()
                    .map(StateRecord::tuple)
                    .map(Tuple::key)
                    .collect(Collectors.toSet()));
  }

  /** The first of a tuple's unknown fields that is not declared. */
  Optional<Unclear> doubt(RecordId record, String relation, List<String> unknownFields) {
    return unknownFields.stream()
        .filter(field -> !declared.get().contains(declaration(relation, field)))
        .findFirst()
        .map(
            field ->
                new Unclear(
                    record,
                    "its field '%s' is not modelled. If it cannot change forwarding, record %s on the inventory"
                        .formatted(field, declaration(relation, field))));
  }

  private static Tuple.Key declaration(String relation, String field) {
    return Tuple.Key.of(Relations.REMARK, Map.of("relation", relation, "field", field));
  }
}
