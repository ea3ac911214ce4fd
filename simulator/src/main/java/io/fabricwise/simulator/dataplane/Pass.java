package io.fabricwise.simulator.dataplane;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * A flow's way through one switch.
 *
 * @param outcome null if it goes on to the switch numbered {@code next}
 * @param rewrittenTo its destination from here on, if that changes
 */
public record Pass(Hop hop, @Nullable Outcome outcome, int next, @Nullable Prefix rewrittenTo) {}
