/**
 * What nodes learn from each other besides records: who is up, the time, the newest map, and
 * whether a disk is the one that its node last ran with.
 */
@NullMarked
package io.fabricwise.recorder.streams.peers;

import org.jspecify.annotations.NullMarked;
