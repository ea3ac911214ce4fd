/** Records a scenario once, and measures its questions in one process, with no network. */
@NullMarked
package io.fabricwise.experiments.questions;

import org.jspecify.annotations.NullMarked;
