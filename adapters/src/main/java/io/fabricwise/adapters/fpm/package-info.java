/** Follows a routing table from FRR's Forwarding Plane Manager feed, in its netlink form. */
package io.fabricwise.adapters.fpm;
