/**
 * The controller apps: their versions, the rules that they declare, and the bugs by which they
 * depart from them.
 */
@NullMarked
package io.fabricwise.simulator.control.apps;

import org.jspecify.annotations.NullMarked;
