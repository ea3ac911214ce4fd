/**
 * Practice questions after a start. They record nothing, and no real question can see what they
 * pretend.
 */
@NullMarked
package io.fabricwise.recorder.api.warmup;

import org.jspecify.annotations.NullMarked;
