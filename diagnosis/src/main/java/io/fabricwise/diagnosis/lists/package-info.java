/**
 * Lists of tuples, changes, packets, counts and losing pairs. A list that is not the whole says so,
 * and names what it lacked.
 */
@NullMarked
package io.fabricwise.diagnosis.lists;

import org.jspecify.annotations.NullMarked;
