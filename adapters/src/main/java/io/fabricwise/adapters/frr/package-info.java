/**
 * Joins what FRR routers do (their kernels' routes, BMP) to what their configuration says. A table
 * entry is recorded only when the router reports it, and cites a line only if the rules derive the
 * same entry from it. Any other difference is recorded with no origin, so that it can make an
 * answer incomplete but not wrong.
 */
@NullMarked
package io.fabricwise.adapters.frr;

import org.jspecify.annotations.NullMarked;
