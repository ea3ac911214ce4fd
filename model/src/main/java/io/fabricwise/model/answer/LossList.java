package io.fabricwise.model.answer;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rack pairs that lost packets in a window, the worst first.
 *
 * @param truncated whether there are more than were asked for
 * @param idleIncluded whether pairs that sent nothing were traced too, and listed if broken
 */
@JsonIgnoreProperties(value = "complete", allowGetters = true)
@JsonPropertyOrder({"complete", "missing", "window", "truncated", "idle_included", "pairs"})
public record LossList(
    List<Missing> missing,
    Window window,
    boolean truncated,
    boolean idleIncluded,
    List<Pair> pairs) {
  /**
   * In a change's impact, the loss is that change's part.
   *
   * @param sent in the whole window
   * @param uncounted whether its source keeps no counts, so that the figures are only lower bounds
   */
  public record Pair(
      RackPair racks,
      long sent,
      long lost,
      List<Drop> drops,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean uncounted) {
    public static Pair of(RackPair racks, long sent, List<Drop> drops, boolean counted) {
      return new Pair(racks, sent, drops.stream().mapToLong(Drop::packets).sum(), drops, !counted);
    }
  }

  /**
   * Packets lost in one way. There are none if only the tables show the fault.
   *
   * @param packetsAtMost present if more may be a change's own, of a counter that it shares
   */
  public record Drop(
      Outcome symptom,
      List<String> at,
      long packets,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long packetsAtMost) {
    public Drop(Outcome symptom, List<String> at, long packets) {
      this(symptom, at, packets, null);
    }
  }

  public LossList {
    missing = missing.stream().distinct().sorted().toList();
    pairs = List.copyOf(pairs);
  }

  @JsonProperty
  public boolean complete() {
    return missing.isEmpty();
  }
}
