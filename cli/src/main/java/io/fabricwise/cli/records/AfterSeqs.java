package io.fabricwise.cli.records;

import static java.util.Objects.requireNonNull;

import io.fabricwise.cli.records.Line.Incarnation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds {@code after_seq} to the progress lines of one input, from what that input shows. The
 * cluster is never asked, since it may have lost a stream's last records.
 *
 * <p>A line follows the record before it, or else precedes a later one after it. An incarnation of
 * which the input has no record has none, if the input is an export: it then has other incarnations
 * of the device too, or says so. Any other line is left for the node to refuse.
 */
final class AfterSeqs {
  private final boolean isExport;

  /** For each device and incarnation, the highest seq that a saved line has or names. */
  private final Map<String, Map<Long, Long>> saved = new HashMap<>();

  AfterSeqs(boolean isExport) {
    this.isExport = isExport;
  }

  void noteSaved(Line line) {
    Incarnation own = line.incarnation();
    if (own != null && line.afterSeq() != null) {
      saved
          .computeIfAbsent(own.device(), _ -> new HashMap<>())
          .merge(own.number(), Math.max(line.seq(), line.afterSeq()), Math::max);
    }
  }

  /** For the lines that come next after those that are saved. */
  List<Line> addTo(List<Line> part) {
    Map<Incarnation, Line> starts = new HashMap<>();
    Map<String, Long> incarnations = new HashMap<>();
    Map<String, Boolean> exported = new HashMap<>();
    for (Line line : part) {
      Incarnation own = line.incarnation();
      if (own != null) {
        long first = incarnations.computeIfAbsent(own.device(), _ -> own.number());
        exported.merge(
            own.device(), line.fromAnExport() || first != own.number(), Boolean::logicalOr);
        if (line.seq() > 0 && line.afterSeq() != null) {
          starts.putIfAbsent(own, line);
        }
      }
    }
    Map<Incarnation, Long> latest = new HashMap<>();
    List<Line> named = new ArrayList<>();
    for (Line line : part) {
      Incarnation own = line.incarnation();
      Line result = line;
      if (own != null && line.lacksAfterSeq()) {
        Long seq = latest.containsKey(own) ? latest.get(own) : find(saved, own);
        Line next = starts.get(own);
        if (seq != null) {
          result = line.after(seq);
        } else if (next != null) {
          result = line.passes(next) ? line : line.after(requireNonNull(next.afterSeq()));
        } else if (isExport
            || exported.getOrDefault(own.device(), false)
            || saved.containsKey(own.device())) {
          result = line.after(0);
        }
      } else if (own != null && line.afterSeq() != null) {
        latest.put(own, Math.max(line.seq(), line.afterSeq()));
      }
      named.add(result);
    }
    return named;
  }

  private static @Nullable Long find(Map<String, Map<Long, Long>> seqs, Incarnation of) {
    return seqs.getOrDefault(of.device(), Map.of()).get(of.number());
  }
}
