/** The commands that write and export a device's records. */
@NullMarked
package io.fabricwise.cli.records;

import org.jspecify.annotations.NullMarked;
