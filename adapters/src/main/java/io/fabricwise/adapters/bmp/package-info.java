/** Follows what a router has heard from its BGP peers, from its BMP feed (RFC 7854). */
@NullMarked
package io.fabricwise.adapters.bmp;

import org.jspecify.annotations.NullMarked;
