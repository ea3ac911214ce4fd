/** {@code lab frr}: a leaf-spine of real FRR routers. The adapter is told nothing of the fault. */
@NullMarked
package io.fabricwise.adapters.lab.frr;

import org.jspecify.annotations.NullMarked;
