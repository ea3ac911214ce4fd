/**
 * Keeps three copies of every stream alike, without a leader.
 *
 * <p>A batch is acknowledged only when two replicas have synced the same prefix, and only such a
 * prefix is ever confirmed, and so visible. A replica that has started copies what its peers hold
 * before it votes. Every queue is bounded.
 *
 * <p>Nothing here starts a thread, sleeps or reads a global clock: {@link
 * io.fabricwise.recorder.streams.member.StreamNode} is given its {@link
 * io.fabricwise.recorder.streams.Host}, so a seeded simulation runs the same code as a recorder.
 */
@NullMarked
package io.fabricwise.recorder.streams;

import org.jspecify.annotations.NullMarked;
