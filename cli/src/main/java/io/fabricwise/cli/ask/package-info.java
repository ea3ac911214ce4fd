/**
 * The commands that ask. Each says in its text, its JSON and its exit code whether the answer is
 * complete.
 */
@NullMarked
package io.fabricwise.cli.ask;

import org.jspecify.annotations.NullMarked;
