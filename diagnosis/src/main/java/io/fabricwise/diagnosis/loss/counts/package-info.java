/**
 * What the packet counts add to the tables: that a predicted loss really happened, and loss that no
 * table explains. Only closed intervals are compared, so a packet in flight is never a lost one.
 */
@NullMarked
package io.fabricwise.diagnosis.loss.counts;

import org.jspecify.annotations.NullMarked;
