/** The commands that record real switches, routers and files until they are stopped. */
@NullMarked
package io.fabricwise.cli.adapter;

import org.jspecify.annotations.NullMarked;
