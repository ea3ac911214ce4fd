/**
 * Every switch's recent forwarding tables, in memory. They are derived from the records and may be
 * dropped at any time: a question reads from the store whatever they do not hold.
 */
@NullMarked
package io.fabricwise.diagnosis.index;

import org.jspecify.annotations.NullMarked;
