/** Follows a routing table from FRR's Forwarding Plane Manager feed, in its netlink form. */
@NullMarked
package io.fabricwise.adapters.fpm;

import org.jspecify.annotations.NullMarked;
