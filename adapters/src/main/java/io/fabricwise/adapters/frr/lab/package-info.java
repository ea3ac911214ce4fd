/** {@code lab frr}: a leaf-spine of real FRR routers. The adapter is told nothing of the fault. */
package io.fabricwise.adapters.frr.lab;
