package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.rules.forwarding.HeaderSet;

/** The packets with some headers that ended at a site in {@code [from, to)}. */
public record Claim(Site site, HeaderSet headers, long from, long to) {
  boolean meets(long start, long end) {
    return from < end && start < to;
  }
}
