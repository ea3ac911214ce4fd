package io.fabricwise.model.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fabricwise.model.StreamKind;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cluster as one node sees it.
 *
 * @param complete false if too few nodes answered to be sure that every device is listed
 * @param copies how many nodes hold each record
 * @param leastIncarnation in a restored cluster: its source may have used any lower number
 */
public record Status(
    boolean complete,
    Instant time,
    int copies,
    List<Node> nodes,
    List<Device> devices,
    Retention retention,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long leastIncarnation) {
  /**
   * @param state {@code up}, {@code catching_up} or {@code down}
   * @param damagedBlocks those that it has found, and has not been able to mend yet
   * @param load null for a node that is down
   * @param waits why it holds writes or answers back and what ends that, under a word for each
   *     reason
   */
  public record Node(
      String name,
      String state,
      int damagedBlocks,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Load load,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> waits) {
    public Node {
      waits = Objects.requireNonNullElse(waits, Map.of());
    }
  }

  /**
   * @param delayMs how much longer than at their quickest the rounds of state changes take there
   * @param overloads what has given way in the last five minutes, by the words of {@link
   *     io.fabricwise.model.Overload}
   */
  public record Load(long delayMs, Map<String, Long> overloads) {}

  /**
   * @param unknown whether too few of its nodes answered, so that the other fields may lack
   *     anything
   */
  public record Device(
      String device,
      @Nullable Instant completeThrough,
      boolean lagging,
      boolean retired,
      long incarnation,
      long records,
      List<Gap> gaps,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unknown) {}

  /**
   * A span of one of a device's streams that is not known.
   *
   * @param stream {@code state}, {@code counts} or {@code packets}
   * @param to null until the state is restated
   */
  public record Gap(String stream, Instant from, @Nullable Instant to) {
    public Gap {
      // The previous release lists only gaps in state.
      stream = Objects.requireNonNullElse(stream, StreamKind.STATE.word());
    }
  }

  /** The time before which each tier has expired on some device, or null if none of it has. */
  public record Retention(
      @Nullable Instant changes, @Nullable Instant counts, @Nullable Instant packets) {}
}
