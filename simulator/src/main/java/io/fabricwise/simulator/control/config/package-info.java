/**
 * The config files: their syntax, their first revision, which worker has which lines, and the
 * scripted and background edits. A background edit never harms a rack pair.
 */
@NullMarked
package io.fabricwise.simulator.control.config;

import org.jspecify.annotations.NullMarked;
