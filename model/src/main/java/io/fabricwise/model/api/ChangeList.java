package io.fabricwise.model.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.answer.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest changes of a window, oldest first, with none left out between the first and the last.
 *
 * @param truncated whether there are older ones
 * @param next where they go on; null if there are none, or the node is of release 0.1.0
 * @param allDevices false if the switches' and controllers' own config lines were not looked for
 */
@JsonIgnoreProperties(value = "complete", allowGetters = true)
@JsonPropertyOrder({"complete", "missing", "window", "truncated", "next", "all_devices", "records"})
public record ChangeList(
    List<Missing> missing,
    Window window,
    boolean truncated,
    @Nullable String next,
    boolean allDevices,
    List<Vertex> records) {
  public ChangeList {
    missing = missing.stream().distinct().sorted().toList();
    records = List.copyOf(records);
  }

  @JsonProperty
  public boolean complete() {
    return missing.isEmpty();
  }
}
