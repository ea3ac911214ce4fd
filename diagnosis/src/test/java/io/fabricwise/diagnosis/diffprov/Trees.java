package io.fabricwise.diagnosis.diffprov;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Paths;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.History;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An answer beside what a plain comparison would have given. A tree is the entries that one path
 * matched and all their ancestors, without anything that diagnosis added to explain it.
 */
record Trees(History history, Answer answer) {
  Set<RecordId> failing() {
    return tree(answer.paths().failing());
  }

  Set<RecordId> working() {
    return tree(answer.paths().working());
  }

  Set<RecordId> difference() {
    return Sets.symmetricDifference(failing(), working());
  }

  private Set<RecordId> tree(Paths.Way way) {
    List<RecordId> roots = way.steps().stream().flatMap(step -> step.entries().stream()).toList();
    return new Ancestry(history)
        .close(roots).vertices().stream().map(Vertex::id).collect(Collectors.toSet());
  }

  /** A row of the table in docs/diffprov.md. */
  String row(String name) {
    return "| %s | %d | %d | %d | %d of %d | %d | %d | %d |"
        .formatted(
            name,
            failing().size(),
            working().size(),
            difference().size(),
            answer.causes().stream().filter(cause -> difference().contains(cause.vertex())).count(),
            answer.causes().size(),
            answer.causes().size(),
            answer.chain().size(),
            answer.vertices().size());
  }
}
