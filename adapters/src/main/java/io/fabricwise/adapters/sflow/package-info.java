/** Records sFlow as samples, which an answer shows and never counts. */
@NullMarked
package io.fabricwise.adapters.sflow;

import org.jspecify.annotations.NullMarked;
