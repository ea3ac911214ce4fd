package io.fabricwise.recorder.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.fabricwise.wire.Frame;
import io.grpc.Status;
import java.io.IOException;

/**
 * Counts a frame's parts before it is parsed. An empty batch is two bytes on the wire and a hundred
 * on the heap, so a limit on bytes alone is none.
 */
final class FrameLimits {
  static final int MOST_BATCHES = 1 << 16;
  static final int MOST_FIELDS = 1 << 20;

  private int batches;
  private int fields;

  private FrameLimits() {}

  static void check(ByteString frame) throws IOException {
    new FrameLimits().count(frame.newCodedInput(), true);
  }

  private void count(CodedInputStream in, boolean top) throws IOException {
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      int type = WireFormat.getTagWireType(tag);
      int field = WireFormat.getTagFieldNumber(tag);
      boolean batch = field == Frame.BATCHES_FIELD_NUMBER;
      if (type == WireFormat.WIRETYPE_START_GROUP || type == WireFormat.WIRETYPE_END_GROUP) {
        throw new IOException("a frame has no groups");
      } else if (top
          && type == WireFormat.WIRETYPE_LENGTH_DELIMITED
          && (batch || field == Frame.PROVISO_FIELD_NUMBER)) {
        int length = in.readRawVarint32();
        int outer = in.pushLimit(length);
        batches += batch ? 1 : 0;
        // Each byte of a proviso may be a number.
        fields += batch ? 0 : length;
        count(in, false);
        in.popLimit(outer);
      } else {
        in.skipField(tag);
      }
      if (++fields > MOST_FIELDS || batches > MOST_BATCHES) {
        throw Status.RESOURCE_EXHAUSTED
            .withDescription(
                "a frame may have %d batches, and %d entries and other fields"
                    .formatted(MOST_BATCHES, MOST_FIELDS))
            .asRuntimeException();
      }
    }
  }
}
