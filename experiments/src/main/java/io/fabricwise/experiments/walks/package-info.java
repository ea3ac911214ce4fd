/** Three ways to walk a graph that is spread over nodes. */
@NullMarked
package io.fabricwise.experiments.walks;

import org.jspecify.annotations.NullMarked;
