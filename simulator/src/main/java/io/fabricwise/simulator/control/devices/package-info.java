/**
 * The way from the control plane to the devices, in this share or another: what the rules derive
 * becomes recorded changes to switch tables, in an order that loses no packet.
 */
@NullMarked
package io.fabricwise.simulator.control.devices;

import org.jspecify.annotations.NullMarked;
