package io.fabricwise.adapters.openflow;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Runs {@code ofproto/trace} over the daemon's control socket. */
final class Oracle implements AutoCloseable {
  private static final ObjectMapper STREAMING = new ObjectMapper();

  private final SocketChannel channel;
  private JsonParser replies;

  Oracle(Path folder) throws IOException {
    String pid = Files.readString(folder.resolve("ovs-vswitchd.pid")).strip();
    channel =
        SocketChannel.open(
            UnixDomainSocketAddress.of(folder.resolve("ovs-vswitchd." + pid + ".ctl")));
  }

  String trace(String bridge, String packet) throws IOException {
    channel.write(
        ByteBuffer.wrap(
            STREAMING.writeValueAsBytes(
                Map.of("id", 1, "method", "ofproto/trace", "params", List.of(bridge, packet)))));
    if (replies == null) {
      replies = STREAMING.createParser(Channels.newInputStream(channel));
    }
    JsonNode reply = STREAMING.readTree(replies);
    if (!reply.get("error").isNull()) {
      throw new IOException(reply.get("error").asText());
    }
    return reply.get("result").asText();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
