package io.fabricwise.adapters.config;

import io.fabricwise.model.Tuple;

/**
 * What one line says. The tuple is keyed so that an edit replaces it, and holds nothing that
 * changes when the line moves.
 *
 * @param line counted from 1
 */
public record Statement(Tuple tuple, int line) {}
