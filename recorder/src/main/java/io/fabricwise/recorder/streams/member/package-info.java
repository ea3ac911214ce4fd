/**
 * One node's part in the protocol, put together: it pings, votes, and passes each message to the
 * part that it is for.
 */
@NullMarked
package io.fabricwise.recorder.streams.member;

import org.jspecify.annotations.NullMarked;
