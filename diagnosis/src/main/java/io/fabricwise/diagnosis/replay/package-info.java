/**
 * The fabric as it would be had some changes never happened.
 *
 * <p>A {@link io.fabricwise.diagnosis.replay.Counterfactual} is the recorded state at one moment
 * plus a difference, which is worked out only for the keys that somebody asks about, each from the
 * inputs that its record had seen. The apps' declared rules give it wherever they can be trusted,
 * and the recorded causes of a tuple elsewhere.
 */
@NullMarked
package io.fabricwise.diagnosis.replay;

import org.jspecify.annotations.NullMarked;
