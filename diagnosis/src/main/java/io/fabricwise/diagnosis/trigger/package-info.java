/**
 * Finds the change at which a loss began. The record with which the packets turned from delivered
 * to lost has an origin: that is the trigger, or else the answer says what it lacks.
 */
@NullMarked
package io.fabricwise.diagnosis.trigger;

import org.jspecify.annotations.NullMarked;
