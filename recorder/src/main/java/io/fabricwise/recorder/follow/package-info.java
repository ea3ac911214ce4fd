/**
 * The feed: each device's home tells every node how far the device has got, which of its relations
 * changed, and the records of the quiet ones. What a node keeps of that is derived. It is never
 * acknowledged, stored or trusted past a mark, and where it is behind the store is read instead.
 */
@NullMarked
package io.fabricwise.recorder.follow;

import org.jspecify.annotations.NullMarked;
