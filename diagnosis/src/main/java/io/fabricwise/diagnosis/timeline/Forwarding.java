package io.fabricwise.diagnosis.timeline;

import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.StateRecord;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What the tables did with one header space over time. A timeline reads nothing else. */
public interface Forwarding {
  /**
   * A span {@code [from, to)} in which nothing changed for these headers.
   *
   * @param changes the records that began it
   * @param lost the branches of loss that lasts
   * @param passing those of transients, and of a fabric that is starting
   * @param arriving the headers of which some packets are on neither
   * @param unknown the switches on the way whose tables are stale, unread or not understood
   * @param anew whether the loss just before it may have ended unseen
   */
  record Step(
      long from,
      long to,
      List<StateRecord> changes,
      List<Branch> lost,
      List<Branch> passing,
      HeaderSet arriving,
      Set<String> unknown,
      boolean anew) {}

  HeaderSpace headers();

  /** In order. There is none while the headers are no rack's. */
  List<Step> steps();

  /**
   * Whether the first step is the first in which these headers were recorded, and is still kept.
   */
  boolean isWhole();

  /** The same with earlier steps too, unless no more can be known. */
  Optional<Forwarding> longer();

  /** Where some of the headers are lost at a moment, with shares of just those. */
  List<Branch> trace(HeaderSpace some, long time);

  /**
   * Whether a branch's packets would be lost from its last switch on, were it not for some sites.
   */
  boolean wouldLose(Branch branch, long time, Set<Site> without);

  /** Whether a switch's entries would drop all of some headers at a moment, were they to arrive. */
  boolean blocksAll(String device, HeaderSpace arriving, long time);
}
