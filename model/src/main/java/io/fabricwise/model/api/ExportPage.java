package io.fabricwise.model.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.history.Reason;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of a device's lines.
 *
 * @param next where the following page starts, or null after the last
 * @param incomplete why the lines may not be all there are, or null
 * @param began when the export began, for a caller who gave that
 */
public record ExportPage(
    List<JsonNode> lines,
    @Nullable RecordId next,
    @Nullable Reason incomplete,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant began) {}
