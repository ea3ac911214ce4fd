/** Runs a cluster's nodes as processes on this machine, and tells them which faults to rehearse. */
@NullMarked
package io.fabricwise.client.local;

import org.jspecify.annotations.NullMarked;
