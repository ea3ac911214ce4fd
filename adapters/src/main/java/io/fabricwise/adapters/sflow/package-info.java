/** Records sFlow as samples, which an answer shows and never counts. */
package io.fabricwise.adapters.sflow;
