/**
 * The simulated control plane: a config repository, twelve controller apps that run on the rule
 * engine, deploys, failovers, physical events and background changes.
 *
 * <p>It records only what real devices would: lines, deploys, events, rules and their firings. No
 * id, story or truth of a scenario leaves it. It reads no clock, so it runs in virtual time too.
 *
 * <p>A change flows from {@code config} and {@code apps} through {@code engines} to {@code
 * devices}.
 */
@NullMarked
package io.fabricwise.simulator.control;

import org.jspecify.annotations.NullMarked;
