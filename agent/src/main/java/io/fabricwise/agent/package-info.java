/**
 * The library that a device links. Start with {@link io.fabricwise.agent.Agent}.
 *
 * <p>Whatever a device offers ends as acknowledged, as refused to its caller, or inside a recorded
 * gap. No mark passes anything that is still to be written, and no incarnation is used twice. Only
 * {@code Runner} starts threads and only the transports open sockets; the rest takes its clock,
 * network and randomness as arguments.
 */
@NullMarked
package io.fabricwise.agent;

import org.jspecify.annotations.NullMarked;
