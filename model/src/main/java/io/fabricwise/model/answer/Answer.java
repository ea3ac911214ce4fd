package io.fabricwise.model.answer;

import static io.fabricwise.model.Checks.check;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.packet.RackPair;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link Question}. In JSON the fields of {@code attribution} and {@code trees}
 * stand beside the others.
 *
 * @param loss the latest spell in the window
 * @param earlierOmitted how many outages in the window, of either way, the context does not list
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
  "attribution",
  "context",
  "earlier_omitted",
  "trees"
})
public record Answer(
    Verdict verdict,
    List<Missing> missing,
    List<Lagging> lagging,
    Window window,
    RackPair racks,
    @Nullable Loss loss,
    @JsonUnwrapped Attribution attribution,
    Context context,
    int earlierOmitted,
    @JsonUnwrapped Trees trees) {

  /**
   * What the loss is put down to.
   *
   * @param relation null without causes
   * @param confirmed whether replay showed that undoing the causes ends the loss
   * @param restores the share of the pair's packets that undoing the causes brings back; null
   *     unless confirmed
   * @param trigger the change at which the loss began; null if the packets never arrived
   * @param possible changes that are causes only on a guess
   * @param chain the short way from the first cause to the drop, among the vertices
   * @param differential null without a working flow
   */
  public record Attribution(
      List<RootCause> causes,
      @Nullable CauseRelation relation,
      boolean confirmed,
      @Nullable Double restores,
      @Nullable RootCause trigger,
      List<RootCause> possible,
      List<RecordId> chain,
      @Nullable Differential differential) {
    public static final Attribution NONE =
        new Attribution(List.of(), null, false, null, null, List.of(), List.of(), null);

    public Attribution {
      causes = causes.stream().sorted(RootCause.ORDER).toList();
      // Answers that earlier releases saved have no such list.
      possible =
          requireNonNullElse(possible, List.<RootCause>of()).stream()
              .sorted(RootCause.ORDER)
              .toList();
      chain = List.copyOf(chain);
      check((relation == null) == causes.isEmpty(), "a relation goes with causes");
      check(!confirmed || !causes.isEmpty(), "nothing to confirm");
      check(!confirmed || possible.isEmpty(), "a guess confirms nothing");
    }

    /** The same, with each change that it names put another way. */
    public Attribution reworded(UnaryOperator<RootCause> wording) {
      return new Attribution(
          causes.stream().map(wording).toList(),
          relation,
          confirmed,
          restores,
          trigger == null ? null : wording.apply(trigger),
          possible.stream().map(wording).toList(),
          chain,
          differential);
    }

    Stream<RecordId> cited() {
      return Stream.of(
              causes.stream().map(RootCause::vertex),
              Stream.ofNullable(trigger).map(RootCause::vertex),
              possible.stream().map(RootCause::vertex),
              chain.stream(),
              Stream.ofNullable(differential).flatMap(Differential::cited))
          .flatMap(ids -> ids);
    }
  }

  /**
   * The proof.
   *
   * @param failing the roots of the failing tree
   * @param working the roots of the working tree
   * @param vertices by time, device and sequence
   */
  public record Trees(
      @Nullable Paths paths,
      List<RecordId> failing,
      List<RecordId> working,
      List<Vertex> vertices) {
    public static final Trees NONE = new Trees(null, List.of(), List.of(), List.of());

    public Trees {
      failing = List.copyOf(failing);
      working = List.copyOf(working);
      vertices = List.copyOf(vertices);
    }
  }

  /**
   * What else the window holds. Each list has a few, oldest first.
   *
   * @param repair the change that ended the loss, or that is on its way
   * @param earlier other spells of loss: the latest and the longest
   * @param transients loss to a failed link or switch, until routing avoided it
   * @param unused headers that the tables would drop, but that the pair's traffic does not use
   * @param unexplained counted loss that goes on beside the diagnosed one
   * @param wayBack the loss of replies at the window's end, unless that of the packets goes on
   * @param wayBackEarlier the losses of replies that ended in the window, on the same condition
   * @param otherVrfs those that have entries for these addresses, and were not traced
   * @param keep the joint causes whose undoing would take away an address that worked
   * @param traffic null if the counts are not known
   * @param sampled where no packet was counted, what the switches sampled
   * @param untried versions of apps that the causes take on trust
   * @param unseen set where only the tables say that packets arrive, and they are not all there is
   * @param unmodelled lines and entries on the path whose effect is not known
   * @param assumed where probes stand for the pair's packets, what that takes on trust
   * @param rewritten the entries that send some of the packets out of the rack that was asked about
   * @param only the headers that were asked about, if not all of the pair's
   */
  public record Context(
      @Nullable Repair repair,
      List<Loss> earlier,
      List<Loss> transients,
      List<Loss> unused,
      @Nullable Loss unexplained,
      @Nullable Loss wayBack,
      List<Loss> wayBackEarlier,
      @Nullable Traffic traffic,
      List<Sampled> sampled,
      List<Untried> untried,
      List<Unseen> unseen,
      List<Unmodelled> unmodelled,
      List<Assumed> assumed,
      List<Rewritten> rewritten,
      List<OtherVrf> otherVrfs,
      List<RecordId> keep,
      @Nullable String only) {
    public static final Context NONE =
        new Context(
            null, List.of(), List.of(), List.of(), null, null, List.of(), null, List.of(),
            List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), null);

    public Context {
      earlier = List.copyOf(earlier);
      transients = List.copyOf(transients);
      unused = List.copyOf(unused);
      sampled = List.copyOf(sampled);
      untried = List.copyOf(untried);
      // Answers that earlier releases saved may lack these.
      unseen = List.copyOf(requireNonNullElse(unseen, List.of()));
      unmodelled = List.copyOf(requireNonNullElse(unmodelled, List.of()));
      assumed = List.copyOf(requireNonNullElse(assumed, List.of()));
      rewritten = List.copyOf(requireNonNullElse(rewritten, List.of()));
      wayBackEarlier = List.copyOf(requireNonNullElse(wayBackEarlier, List.of()));
      otherVrfs = List.copyOf(requireNonNullElse(otherVrfs, List.of()));
      keep = List.copyOf(requireNonNullElse(keep, List.of()));
    }
  }

  /** A change that ends the loss. It is {@code applied} once it has, and else on its way. */
  public record Repair(RecordId vertex, boolean applied) {}

  /** A part of some switches' data plane that is not recorded, and how to get evidence of it. */
  public record Unseen(List<String> devices, String part, String advice) {}

  /** A VRF other than the default, and the switches on the way that have its entries. */
  public record OtherVrf(String vrf, List<String> devices) {}

  /** Something that no record can show, and without which probes do not speak for other packets. */
  public record Assumed(List<String> devices, String that) {}

  /**
   * A line or entry whose effect on packets is not known.
   *
   * @param line where it was written, as FILE:LINE, if that is known
   */
  public record Unmodelled(
      String device, String text, RootCause.Change change, Instant time, @Nullable String line) {}

  /**
   * An entry that gives packets an address outside the rack that they were sent to. They count as
   * delivered wherever that address is.
   *
   * @param all whether none of the packets that were asked about is left for the rack
   * @param line where it was written, as FILE:LINE, if that is known
   * @param ended null if it still did so at the end of the window
   */
  public record Rewritten(
      String device,
      String dst,
      String to,
      boolean all,
      Instant time,
      @Nullable Instant ended,
      @Nullable String line) {}

  /**
   * A version that declared no change of rule, and has never had to do what undoing the causes asks
   * of it. Replay takes it at its word, since a bug there would have left the same records.
   */
  public record Untried(String app, String version, Instant time) {}

  /**
   * The pair's packets in the closed intervals that overlap the window.
   *
   * @param stoppedSending set if the source was sending and then stopped
   * @param probes whether they are those of the racks' probes, and not the pair's own
   */
  public record Traffic(
      long sent, long delivered, long dropped, @Nullable Instant stoppedSending, boolean probes) {}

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
    int causes = attribution.causes().size();
    check(verdict.namesCauses() == (causes > 0), "%s with %s causes", verdict, causes);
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
          trees.vertices(),
          Stream.of(
                  trees.failing().stream(),
                  trees.working().stream(),
                  attribution.cited(),
                  Stream.ofNullable(context.repair()).map(Repair::vertex))
              .flatMap(ids -> ids));
    }
  }

  @JsonProperty
  public boolean complete() {
    return missing.isEmpty();
  }

  public List<RootCause> causes() {
    return attribution.causes();
  }

  public @Nullable CauseRelation relation() {
    return attribution.relation();
  }

  public boolean confirmed() {
    return attribution.confirmed();
  }

  public @Nullable Double restores() {
    return attribution.restores();
  }

  public @Nullable RootCause trigger() {
    return attribution.trigger();
  }

  public List<RootCause> possible() {
    return attribution.possible();
  }

  public List<RecordId> chain() {
    return attribution.chain();
  }

  public @Nullable Differential differential() {
    return attribution.differential();
  }

  public @Nullable Paths paths() {
    return trees.paths();
  }

  public List<RecordId> failing() {
    return trees.failing();
  }

  public List<RecordId> working() {
    return trees.working();
  }

  public List<Vertex> vertices() {
    return trees.vertices();
  }
}
