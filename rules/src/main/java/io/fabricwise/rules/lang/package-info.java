/**
 * The rule language: its syntax tree, parser, printer, functions and checks. A program that {@link
 * io.fabricwise.rules.lang.Program#parse} returns is safe, typed and stratified, and its printed
 * text parses back to the same text. Every refusal names a file, a line and a column.
 */
@NullMarked
package io.fabricwise.rules.lang;

import org.jspecify.annotations.NullMarked;
