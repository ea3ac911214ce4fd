/** Finds and copies what this replica lacks, and keeps track of what it may vouch for meanwhile. */
@NullMarked
package io.fabricwise.recorder.streams.catchup;

import org.jspecify.annotations.NullMarked;
