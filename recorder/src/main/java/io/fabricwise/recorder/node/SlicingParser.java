package io.fabricwise.recorder.node;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.fabricwise.wire.Frame;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;

/** Parses a request so that its entries are slices of one array, and not copies of their own. */
record SlicingParser<T extends MessageLite>(Parser<T> parser)
    implements MethodDescriptor.Marshaller<T> {
  /** A service of one method, whose requests are parsed this way. */
  static <T extends MessageLite, R> ServerServiceDefinition service(
      MethodDescriptor<T, R> method, Parser<T> parser, ServerCallHandler<T, R> handler) {
    return ServerServiceDefinition.builder(requireNonNull(method.getServiceName()))
        .addMethod(
            method.toBuilder(new SlicingParser<>(parser), method.getResponseMarshaller()).build(),
            handler)
        .build();
  }

  @Override
  public T parse(InputStream stream) {
    try {
      // All of a message is available, unless it is compressed.
      byte[] bytes = new byte[stream.available()];
      ByteString front =
          UnsafeByteOperations.unsafeWrap(bytes, 0, stream.readNBytes(bytes, 0, bytes.length));
      return parse(front.concat(ByteString.readFrom(stream)));
    } catch (IOException malformed) {
      throw Status.INTERNAL
          .withDescription("Invalid protobuf byte sequence")
          .withCause(malformed)
          .asRuntimeException();
    }
  }

  T parse(ByteString message) throws IOException {
    // Only frames come from outside the cluster.
    if (parser.equals(Frame.parser())) {
      FrameLimits.check(message);
    }
    CodedInputStream in = message.newCodedInput();
    in.enableAliasing(true);
    return parser.parseFrom(in);
  }

  @Override
  public InputStream stream(T message) {
    return message.toByteString().newInput();
  }
}
