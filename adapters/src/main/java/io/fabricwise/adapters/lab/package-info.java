/** What the labs share. A lab touches only namespaces and files that it made, and removes them. */
@NullMarked
package io.fabricwise.adapters.lab;

import org.jspecify.annotations.NullMarked;
