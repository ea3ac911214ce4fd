/**
 * The first stage: the inventory, the switches' tables over time, and the provenance graph, each
 * with how far it can be trusted. A trace gets tables only through {@link
 * io.fabricwise.diagnosis.trace.TableSource}, so a mirror of the forwarding state can stand in for
 * these reads.
 */
@NullMarked
package io.fabricwise.diagnosis.read;

import org.jspecify.annotations.NullMarked;
