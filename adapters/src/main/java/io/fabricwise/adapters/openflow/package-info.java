/**
 * Records Open vSwitch from its OpenFlow 1.4 flow monitor. Each entry becomes a {@code flow} tuple
 * that cites the line or the derivation that asked for it, and no other. The adapter only reads.
 */
@NullMarked
package io.fabricwise.adapters.openflow;

import org.jspecify.annotations.NullMarked;
