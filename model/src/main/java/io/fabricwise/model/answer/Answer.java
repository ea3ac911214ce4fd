package io.fabricwise.model.answer;

import static io.fabricwise.model.Checks.check;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.packet.RackPair;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link Question}.
 *
 * @param loss the latest spell in the window
 * @param relation null without causes
 * @param confirmed whether replay showed that undoing the causes ends the loss
 * @param chain the short way from the first cause to the drop, among the vertices
 * @param restores the share of the pair's packets that undoing the causes brings back; null unless
 *     confirmed
 * @param failing the roots of the failing tree
 * @param working the roots of the working tree
 * @param vertices the proof, by time, device and sequence
 */
@JsonIgnoreProperties(value = "complete", allowGetters = true)
@JsonPropertyOrder({
  "verdict",
  "complete",
  "missing",
  "lagging",
  "window",
  "racks",
  "loss",
  "causes",
  "relation",
  "confirmed",
  "restores",
  "chain",
  "paths",
  "context",
  "failing",
  "working",
  "vertices"
})
public record Answer(
    Verdict verdict,
    List<Missing> missing,
    List<Lagging> lagging,
    Window window,
    RackPair racks,
    @Nullable Loss loss,
    List<RootCause> causes,
    @Nullable CauseRelation relation,
    boolean confirmed,
    @Nullable Double restores,
    List<RecordId> chain,
    @Nullable Paths paths,
    Context context,
    List<RecordId> failing,
    List<RecordId> working,
    List<Vertex> vertices) {

  /**
   * What else the window holds. Each list has the latest few, oldest first.
   *
   * @param earlier other spells of loss
   * @param transients loss that the controllers' own convergence ended
   * @param unused headers that the tables would drop, but that the pair's traffic does not use
   * @param wayBack set when the way there is whole and the way back is not
   * @param traffic null if the counts are not known
   * @param sampled where no packet was counted, what the switches sampled
   * @param untried versions of apps that the causes take on trust
   */
  public record Context(
      List<Loss> earlier,
      List<Loss> transients,
      List<Loss> unused,
      @Nullable Loss wayBack,
      @Nullable Traffic traffic,
      List<Sampled> sampled,
      List<Untried> untried) {
    public static final Context NONE =
        new Context(List.of(), List.of(), List.of(), null, null, List.of(), List.of());

    public Context {
      earlier = List.copyOf(earlier);
      transients = List.copyOf(transients);
      unused = List.copyOf(unused);
      sampled = List.copyOf(sampled);
      untried = List.copyOf(untried);
    }
  }

  /**
   * A version that declared no change of rule, and has never had to do what undoing the causes asks
   * of it. Replay takes it at its word, since a bug there would have left the same records.
   */
  public record Untried(String app, String version, Instant time) {}

  /**
   * The pair's packets in the window's closed intervals.
   *
   * @param stoppedSending set if the source was sending and then stopped
   */
  public record Traffic(
      long sent, long delivered, long dropped, @Nullable Instant stoppedSending) {}

  /**
   * One switch's samples of the pair's packets. They are no counts, and no verdict rests on them.
   *
   * @param dropped how many of the samples the switch dropped
   * @param estimate about how many packets the samples stand for
   * @param last when the latest was recorded
   */
  public record Sampled(String device, long samples, long dropped, long estimate, Instant last) {}

  public Answer {
    missing = missing.stream().distinct().sorted().toList();
    lagging = List.copyOf(lagging);
    causes = causes.stream().sorted(RootCause.ORDER).toList();
    chain = List.copyOf(chain);
    failing = List.copyOf(failing);
    working = List.copyOf(working);
    vertices = List.copyOf(vertices);
    check(verdict.namesCauses() != causes.isEmpty(), "%s with %s causes", verdict, causes.size());
    check((relation == null) == causes.isEmpty(), "a relation goes with causes");
    check(!confirmed || !causes.isEmpty(), "nothing to confirm");
    check(
        verdict == Verdict.UNKNOWN || (loss == null) == (verdict == Verdict.NO_FAULT),
        "%s does not go with the loss %s",
        verdict,
        loss);
    check(verdict != Verdict.UNKNOWN || !missing.isEmpty(), "name the missing devices");
    check(
        verdict.namesCauses() || verdict == Verdict.UNKNOWN || missing.isEmpty(),
        "%s needs complete evidence",
        verdict);
    if (missing.isEmpty()) {
      Vertex.checkClosed(
          vertices,
          Stream.of(failing, working, chain, causes.stream().map(RootCause::vertex).toList())
              .flatMap(List::stream));
    }
  }

  @JsonProperty
  public boolean complete() {
    return missing.isEmpty();
  }
}
