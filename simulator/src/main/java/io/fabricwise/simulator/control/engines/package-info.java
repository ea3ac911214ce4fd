/**
 * Runs the apps' rules, on one engine for the whole fabric and on workers for its slices, and
 * records each firing with its causes.
 */
@NullMarked
package io.fabricwise.simulator.control.engines;

import org.jspecify.annotations.NullMarked;
