/** Reads packet captures, a packet at a time. */
@NullMarked
package io.fabricwise.simulator.capture;

import org.jspecify.annotations.NullMarked;
