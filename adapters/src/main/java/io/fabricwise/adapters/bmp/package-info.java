/** Follows what a router has heard from its BGP peers, from its BMP feed (RFC 7854). */
package io.fabricwise.adapters.bmp;
