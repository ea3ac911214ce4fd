package io.fabricwise.simulator.scenario;

import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;

/** A scripted question. The recorder is given only the racks and the window. */
public record Question(
    String id,
    double at,
    int src,
    int dst,
    Span about,
    OptionalDouble pairPps,
    Optional<Truth> truth,
    Leeway leeway) {

  public Question with(Span window, Optional<Truth> itsTruth) {
    return new Question(id, at, src, dst, window, pairPps, itsTruth, leeway);
  }

  /**
   * The latest spell of loss in the window. What is empty is not checked.
   *
   * @param ended when the fault was over; empty if it was not, or if the file does not say
   * @param causes ids of changes that must all be named
   * @param context ids of changes that may be named
   */
  public record Truth(
      Optional<String> verdict,
      Optional<String> symptom,
      Optional<String> relation,
      Names where,
      OptionalDouble loss,
      OptionalDouble ended,
      List<String> causes,
      List<String> context) {
    public static final Truth NO_FAULT =
        new Truth(
            Optional.of("no_fault"),
            Optional.empty(),
            Optional.empty(),
            Names.NONE,
            OptionalDouble.empty(),
            OptionalDouble.empty(),
            List.of(),
            List.of());

    public Truth with(OptionalDouble otherLoss, OptionalDouble otherEnd) {
      return new Truth(verdict, symptom, relation, where, otherLoss, otherEnd, causes, context);
    }
  }

  /**
   * What else passes, or is demanded in place of the truth.
   *
   * @param allowIncomplete devices that an incomplete answer may name; {@link Names#ALL} for any
   */
  public record Leeway(
      Names requireIncomplete,
      Names allowIncomplete,
      boolean allowRefusal,
      boolean allowExpired,
      boolean allowBeganUnknown) {
    public static final Leeway NONE = new Leeway(Names.NONE, Names.NONE, false, false, false);
    public static final Leeway EXPIRED = new Leeway(Names.NONE, Names.NONE, false, true, false);
  }
}
