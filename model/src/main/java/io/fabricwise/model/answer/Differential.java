package io.fabricwise.model.answer;

import io.fabricwise.model.RecordId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the failing tree and the working tree first differ, and what that led to.
 *
 * @param failing the failing tree's first vertex with no equivalent in the working tree, if any
 * @param working the same for the working tree
 * @param causes the vertex of each cause that the comparison led to
 */
public record Differential(
    @Nullable RecordId failing, @Nullable RecordId working, List<RecordId> causes) {
  public Differential {
    causes = List.copyOf(causes);
  }

  /** The vertices that it names. */
  public Stream<RecordId> cited() {
    return Stream.of(Stream.ofNullable(failing), Stream.ofNullable(working), causes.stream())
        .flatMap(ids -> ids);
  }
}
