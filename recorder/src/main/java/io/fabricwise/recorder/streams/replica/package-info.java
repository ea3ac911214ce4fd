/**
 * What this node holds of each stream, and whether a batch fits it. A batch is written whole or not
 * at all.
 */
@NullMarked
package io.fabricwise.recorder.streams.replica;

import org.jspecify.annotations.NullMarked;
