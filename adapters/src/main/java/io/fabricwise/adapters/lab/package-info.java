/** What the labs share. A lab touches only namespaces and files that it made, and removes them. */
package io.fabricwise.adapters.lab;
