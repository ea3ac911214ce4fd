/**
 * State records as JSON Lines, in and out. Every line before a refused one is saved, and an export
 * that may lack records says so.
 */
@NullMarked
package io.fabricwise.recorder.api.bulk;

import org.jspecify.annotations.NullMarked;
