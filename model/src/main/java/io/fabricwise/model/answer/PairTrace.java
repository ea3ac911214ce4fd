package io.fabricwise.model.answer;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import java.time.Instant;
import java.util.List;

/**
 * What the recorded tables did with a pair's packets, and with their replies, at one moment.
 *
 * @param unseen the parts of the switches on the way that are not recorded
 */
@JsonIgnoreProperties(value = "complete", allowGetters = true)
@JsonPropertyOrder({"complete", "missing", "lagging", "at", "racks", "forward", "reply", "unseen"})
public record PairTrace(
    List<Missing> missing,
    List<Lagging> lagging,
    Instant at,
    RackPair racks,
    List<Way> forward,
    List<Way> reply,
    List<Answer.Unseen> unseen) {

  /**
   * The paths on which the same headers end alike.
   *
   * @param path the shortest of them. A loop's ends with the switch that it comes back to
   * @param share of all the packets in this direction
   * @param hops the switches of all of them, by their distance from the source, and last those at
   *     which the packets end. A loop has only its path's
   * @param headers empty if all the packets may go this way
   * @param entries the table entries along {@code path}
   */
  public record Way(
      List<String> path,
      Outcome outcome,
      double share,
      List<List<String>> hops,
      List<String> headers,
      List<RecordId> entries) {}

  @JsonProperty
  public boolean complete() {
    return missing.isEmpty();
  }
}
