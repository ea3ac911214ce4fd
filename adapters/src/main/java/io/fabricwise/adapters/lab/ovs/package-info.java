/** {@code lab ovs}: a leaf-spine of Open vSwitch bridges, with real hosts and seeded faults. */
@NullMarked
package io.fabricwise.adapters.lab.ovs;

import org.jspecify.annotations.NullMarked;
