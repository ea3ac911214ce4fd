package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Findings;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Loss;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A trace ends at a deny of one protocol. The others go on, so a fault that replay finds behind
 * that deny takes them, and the loss is not of one protocol.
 */
final class OtherProtocols {
  private OtherProtocols() {}

  /**
   * @param whole the headers that were asked about, which need no listing
   */
  static Loss included(
      Loss loss, List<Branch> failing, Findings findings, Ancestry ancestry, String whole) {
    List<String> protocols =
        failing.stream().flatMap(branch -> branch.onlyProtocol().stream()).distinct().toList();
    if (protocols.isEmpty() || !hasFaultBehind(failing, findings, ancestry)) {
      return loss;
    }
    List<String> headers =
        loss.headers().stream().map(part -> without(protocols, part)).distinct().toList();
    return new Loss(
        loss.symptom(),
        loss.at(),
        loss.share(),
        loss.began(),
        loss.grew(),
        loss.ended(),
        loss.evidence(),
        headers.contains(whole) ? List.of() : headers);
  }

  private static boolean hasFaultBehind(
      List<Branch> failing, Findings findings, Ancestry ancestry) {
    if (findings.relation() != CauseRelation.EACH_SUFFICIENT) {
      return false;
    }
    List<RecordId> entries = failing.stream().flatMap(each -> each.records().stream()).toList();
    Set<RecordId> met =
        ancestry.close(entries).vertices().stream()
            .map(vertex -> vertex.id())
            .collect(Collectors.toSet());
    return findings.causes().stream().anyMatch(cause -> !met.contains(cause.vertex()));
  }

  private static String without(List<String> protocols, String part) {
    return protocols.stream()
        .filter(protocol -> part.endsWith(", " + protocol))
        .findFirst()
        .map(_ -> part.substring(0, part.lastIndexOf(", ")))
        .orElse(part);
  }
}
