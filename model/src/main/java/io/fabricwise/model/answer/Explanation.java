package io.fabricwise.model.answer;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Value;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A record, or a packet, with all its ancestors.
 *
 * @param roots the record; for a packet, each hop's template and choices, in path order. For a key,
 *     the version then current, which may be a removal; empty if there never was one.
 * @param current for a key whose version goes back to a line or event that was gone by then: what
 *     ended that, and what held the key instead
 * @param longerKeys for a key that was never held: the last versions of a few keys that have all
 *     its fields, and more
 */
@JsonIgnoreProperties(value = "complete", allowGetters = true)
@JsonPropertyOrder({
  "complete",
  "missing",
  "lagging",
  "packet",
  "roots",
  "vertices",
  "current",
  "longer_keys"
})
public record Explanation(
    List<Missing> missing,
    List<Lagging> lagging,
    @JsonInclude(JsonInclude.Include.NON_NULL) PacketList.@Nullable Item packet,
    List<RecordId> roots,
    List<Vertex> vertices,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Explanation current,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LongerKeys longerKeys) {

  /** {@code total} counts those that are not listed too. */
  public record LongerKeys(int total, List<Version> versions) {}

  /** A key's last version, which is not {@code held} if it is a removal. */
  public record Version(RecordId id, String relation, Map<String, Value> key, boolean held) {}

  public Explanation {
    missing = missing.stream().distinct().sorted().toList();
    lagging = List.copyOf(lagging);
    roots = List.copyOf(roots);
    vertices = List.copyOf(vertices);
    if (missing.isEmpty()) {
      Vertex.checkClosed(vertices, roots.stream());
    }
  }

  public static Explanation of(
      List<Missing> missing, List<Lagging> lagging, List<RecordId> roots, List<Vertex> vertices) {
    return new Explanation(missing, lagging, null, roots, vertices, null, null);
  }

  public Explanation withCurrent(Explanation reasons) {
    return new Explanation(missing, lagging, packet, roots, vertices, reasons, longerKeys);
  }

  public Explanation withLongerKeys(LongerKeys keys) {
    return new Explanation(missing, lagging, packet, roots, vertices, current, keys);
  }

  @JsonProperty
  public boolean complete() {
    return missing.isEmpty();
  }
}
