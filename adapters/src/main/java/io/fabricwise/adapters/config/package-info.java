/**
 * Records the lines of a folder or a git repository as base tuples. No secret that {@link
 * io.fabricwise.adapters.config.Secrets} recognises gets past it, to a dialect or to a record.
 */
@NullMarked
package io.fabricwise.adapters.config;

import org.jspecify.annotations.NullMarked;
