/**
 * Records what in a Linux switch's kernel could stop some packets and spare the probes. It finds
 * such entries, and does not model them.
 */
@NullMarked
package io.fabricwise.adapters.kernel;

import org.jspecify.annotations.NullMarked;
