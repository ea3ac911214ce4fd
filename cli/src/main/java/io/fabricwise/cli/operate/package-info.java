/** The commands that make, run, change and back up a cluster. */
@NullMarked
package io.fabricwise.cli.operate;

import org.jspecify.annotations.NullMarked;
