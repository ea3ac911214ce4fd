/** What the commands share: finding a cluster, printing, and exit codes. */
@NullMarked
package io.fabricwise.cli.common;

import org.jspecify.annotations.NullMarked;
