/**
 * Copies a running cluster's streams into a folder, and a folder into a new cluster's stores. A
 * backup holds a confirmed prefix of every stream, byte for byte, with everything that was
 * acknowledged before it began. It knows nothing of nodes or shards, so it fits a cluster of any
 * size.
 */
@NullMarked
package io.fabricwise.recorder.backup;

import org.jspecify.annotations.NullMarked;
