/** The commands that break a fabric on purpose: the demo, the labs, scenarios and the benchmark. */
@NullMarked
package io.fabricwise.cli.rehearse;

import org.jspecify.annotations.NullMarked;
