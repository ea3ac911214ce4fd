/**
 * What became of each class of headers over time. An outage is one class's unbroken loss, wherever
 * a window cuts it. Time that is not known is never taken for delivery.
 */
@NullMarked
package io.fabricwise.diagnosis.timeline;

import org.jspecify.annotations.NullMarked;
