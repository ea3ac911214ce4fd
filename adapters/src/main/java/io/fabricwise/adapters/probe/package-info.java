/** Real packets between racks, recorded as counts, to show what tables alone cannot. */
@NullMarked
package io.fabricwise.adapters.probe;

import org.jspecify.annotations.NullMarked;
