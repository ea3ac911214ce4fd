/**
 * Draws flows and takes them across the switches, recording every packet and count through the
 * agent. Time is an argument, so the same code runs live and in virtual time.
 */
@NullMarked
package io.fabricwise.simulator.traffic;

import org.jspecify.annotations.NullMarked;
