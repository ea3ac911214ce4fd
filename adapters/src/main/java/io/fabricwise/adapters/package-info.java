/**
 * Records gear that does not link the agent, from the protocols that it speaks. An adapter maps
 * what it hears onto the standard forwarding relations, and states a gap for whatever it may have
 * missed.
 */
@NullMarked
package io.fabricwise.adapters;

import org.jspecify.annotations.NullMarked;
