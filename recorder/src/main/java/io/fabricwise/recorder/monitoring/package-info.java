/**
 * What a node tells Prometheus and its log about its health. Nothing here runs for each record:
 * figures are read from the node's own state when they are asked for, and never from a peer.
 */
@NullMarked
package io.fabricwise.recorder.monitoring;

import org.jspecify.annotations.NullMarked;
