/** Whatever its input, a parser reads it or refuses it. A module's test lists its parsers here. */
@NullMarked
package io.fabricwise.fuzz;

import org.jspecify.annotations.NullMarked;
