/**
 * Trellis, a small leaf-spine controller and the worked example of docs/integration.md. It is
 * ordinary code: it uses no rule engine and declares no rules. Every entry that it writes cites
 * what it was computed from, and every removal cites what ended it.
 */
@NullMarked
package io.fabricwise.example;

import org.jspecify.annotations.NullMarked;
