/**
 * What every evaluator of rules shares, so that they all give a rule the same meaning: variable
 * slots, expression code, atom matching, join order, best match, aggregates and the order of rows.
 *
 * <p>A <em>row</em> is a {@code Value[]}: the location, then the fields in declared order. A
 * <em>frame</em> is a {@code Value[]} with a slot for each variable and constant of one rule.
 * Everything else here is immutable, and may be shared between threads.
 */
@NullMarked
package io.fabricwise.rules.plan;

import org.jspecify.annotations.NullMarked;
