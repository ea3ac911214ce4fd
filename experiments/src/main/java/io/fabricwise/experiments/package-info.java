/** Measurements that anyone can repeat. Nothing in the product depends on them. */
@NullMarked
package io.fabricwise.experiments;

import org.jspecify.annotations.NullMarked;
