/** Fabricwise, PostgreSQL and ClickHouse, given the same records and the same walks. */
@NullMarked
package io.fabricwise.experiments.peers;

import org.jspecify.annotations.NullMarked;
