package io.fabricwise.diagnosis.read;

import io.fabricwise.model.RecordId;

/** A record that could change where packets go, in a way that a trace does not follow. */
public record Unclear(RecordId record, String why) {}
