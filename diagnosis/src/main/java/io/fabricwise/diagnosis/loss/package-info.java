/**
 * Finds a window's latest spell of loss, from the tables and the counts together, and hands it to
 * the search for causes. Each step returns what it knows with what it lacked.
 */
@NullMarked
package io.fabricwise.diagnosis.loss;

import org.jspecify.annotations.NullMarked;
