/**
 * Decides when a request may begin. One that would wait too long is refused at once, no credential
 * waits behind another's queue, and requests never take the cores that recording needs.
 */
@NullMarked
package io.fabricwise.recorder.api.admission;

import org.jspecify.annotations.NullMarked;
