/** The file that says which racks, switches and cables a real fabric has. */
@NullMarked
package io.fabricwise.adapters.inventory;

import org.jspecify.annotations.NullMarked;
