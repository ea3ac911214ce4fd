/** The ways to share packets' trees that lost to a template for each hop. */
@NullMarked
package io.fabricwise.experiments.templates;

import org.jspecify.annotations.NullMarked;
