/** {@code lab ovs}: a leaf-spine of Open vSwitch bridges, with real hosts and seeded faults. */
package io.fabricwise.adapters.lab.ovs;
