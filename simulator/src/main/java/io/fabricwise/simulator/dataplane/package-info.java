/**
 * The switches. Each hop is decided by that switch's own tables, and every change is recorded
 * through the agent.
 */
@NullMarked
package io.fabricwise.simulator.dataplane;

import org.jspecify.annotations.NullMarked;
