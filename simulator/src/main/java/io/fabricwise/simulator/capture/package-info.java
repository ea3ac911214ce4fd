/** Reads packet captures, a packet at a time. */
package io.fabricwise.simulator.capture;
