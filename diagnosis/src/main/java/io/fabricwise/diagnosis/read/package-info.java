/**
 * The first stage: the inventory, the switches' tables over time, and the provenance graph, each
 * with how far it can be trusted. A trace gets tables only through {@link
 * io.fabricwise.diagnosis.read.TableHistory}, whether they come from the index or the store.
 */
@NullMarked
package io.fabricwise.diagnosis.read;

import org.jspecify.annotations.NullMarked;
