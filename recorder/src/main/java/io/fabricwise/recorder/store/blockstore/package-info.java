/**
 * Immutable values by key, with a cache. Nothing is durable until a flush, which saves all that
 * came before it.
 */
@NullMarked
package io.fabricwise.recorder.store.blockstore;

import org.jspecify.annotations.NullMarked;
