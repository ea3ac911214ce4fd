/**
 * Aligns a failing flow with a working one, and follows their differences back to base changes.
 * These are only candidates: whatever can end the loss is among them, and replay decides.
 */
@NullMarked
package io.fabricwise.diagnosis.compare;

import org.jspecify.annotations.NullMarked;
