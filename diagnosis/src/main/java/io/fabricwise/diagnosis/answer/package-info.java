/**
 * The last stage: puts the loss, its causes and their proof together. An answer is complete only if
 * no stage lacked anything.
 */
@NullMarked
package io.fabricwise.diagnosis.answer;

import org.jspecify.annotations.NullMarked;
