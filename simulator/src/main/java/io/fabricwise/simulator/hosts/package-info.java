/**
 * The processes of one simulation, and the calls between them. A process answers only the calls
 * that it has been given handlers for, and only from holders of the cluster's credentials. A call
 * to this process is an ordinary method call, so one process needs no socket and copies nothing.
 */
@NullMarked
package io.fabricwise.simulator.hosts;

import org.jspecify.annotations.NullMarked;
