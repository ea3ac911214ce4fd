/** The file that says which racks, switches and cables a real fabric has. */
package io.fabricwise.adapters.inventory;
