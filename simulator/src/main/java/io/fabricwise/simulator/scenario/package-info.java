/**
 * The scenario file format: plain records, and a reader that refuses what it does not know by file,
 * line and name. Times are seconds from the start of the timed run. {@link Seconds#INITIAL} comes
 * before all history, and {@link Seconds#NEVER} stands for an absent {@code until}.
 */
@NullMarked
package io.fabricwise.simulator.scenario;

import org.jspecify.annotations.NullMarked;
