/** Simulator output on the Tallgrass fabric, and the same way to offer it to any store. */
@NullMarked
package io.fabricwise.experiments.load;

import org.jspecify.annotations.NullMarked;
