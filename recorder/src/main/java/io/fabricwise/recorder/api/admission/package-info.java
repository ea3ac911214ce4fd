/**
 * Decides when a request may begin. One that would wait too long is refused at once, no credential
 * waits behind another's queue, no cheap question waits behind a costly one, and requests give way
 * when recording lacks cores.
 */
@NullMarked
package io.fabricwise.recorder.api.admission;

import org.jspecify.annotations.NullMarked;
