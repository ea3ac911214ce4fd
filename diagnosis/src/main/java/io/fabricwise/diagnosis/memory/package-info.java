/**
 * Keeps the questions of one process within its heap, and counts their work. It never alters a
 * complete answer.
 */
@NullMarked
package io.fabricwise.diagnosis.memory;

import org.jspecify.annotations.NullMarked;
