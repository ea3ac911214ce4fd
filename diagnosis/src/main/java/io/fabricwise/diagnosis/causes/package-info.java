/**
 * Names the changes whose undoing ends a loss, by replaying the comparison's candidates alone and
 * in sets, and says what the records leave open. Nothing here knows any app, file or kind of bug.
 */
@NullMarked
package io.fabricwise.diagnosis.causes;

import org.jspecify.annotations.NullMarked;
