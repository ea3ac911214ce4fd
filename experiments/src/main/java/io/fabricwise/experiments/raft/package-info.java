/** A Raft group for each shard, which lost to leaderless streams. */
@NullMarked
package io.fabricwise.experiments.raft;

import org.jspecify.annotations.NullMarked;
