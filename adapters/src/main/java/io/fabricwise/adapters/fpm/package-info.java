/** Follows a routing table from its kernel's listings, in their netlink form. */
@NullMarked
package io.fabricwise.adapters.fpm;

import org.jspecify.annotations.NullMarked;
