package io.fabricwise.recorder.keepers;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Carries Ratis's four calls over the node's own port, so that they pass the same TLS, roles and
 * revocations as everything else. Ratis makes it by its class name.
 */
final class RaftOverHttp implements RpcType {
  private static final String POST = "fabricwise.post";

  enum Call {
    VOTE,
    APPEND,
    SNAPSHOT,
    ELECT
  }

  /** Delivers a call to the keeper with this id, and waits for its reply. */
  interface Post {
    byte[] send(String keeperId, Call call, byte[] request) throws IOException;
  }

  static Parameters through(Post post) {
    Parameters parameters = new Parameters();
    parameters.put(POST, post, Post.class);
    return parameters;
  }

  /** The receiving end. */
  static Answer answer(RaftServer server, Call call, byte[] request) throws IOException {
    boolean writes = true;
    MessageLite reply =
        switch (call) {
          case VOTE -> server.requestVote(RequestVoteRequestProto.parseFrom(request));
          case APPEND -> {
            AppendEntriesRequestProto append = AppendEntriesRequestProto.parseFrom(request);
            writes = append.getEntriesCount() > 0;
            yield server.appendEntries(append);
          }
          case SNAPSHOT -> server.installSnapshot(InstallSnapshotRequestProto.parseFrom(request));
          case ELECT ->
              server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(request));
        };
    return new Answer(reply.toByteArray(), writes);
  }

  /** {@code wrote} says whether the call may have changed the disk. */
  @SuppressWarnings("ArrayRecordComponent")
  record Answer(byte[] reply, boolean wrote) {}

  @Override
  public String name() {
    return RaftOverHttp.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    Post post = parameters.getNonNull(POST, Post.class);
    return new ServerFactory() {
      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return new Sender(post);
      }

      @Override
      public RpcType getRpcType() {
        return RaftOverHttp.this;
      }
    };
  }

  /** The port and the connections are the node's, so there is nothing to start, track or close. */
  private record Sender(Post post) implements RaftServerRpc {
    private byte[] send(RaftRpcRequestProto header, Call call, MessageLite request)
        throws IOException {
      return post.send(header.getReplyId().toStringUtf8(), call, request.toByteArray());
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
      return RequestVoteReplyProto.parseFrom(send(request.getServerRequest(), Call.VOTE, request));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
        throws IOException {
      return AppendEntriesReplyProto.parseFrom(
          send(request.getServerRequest(), Call.APPEND, request));
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
        throws IOException {
      return InstallSnapshotReplyProto.parseFrom(
          send(request.getServerRequest(), Call.SNAPSHOT, request));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(
        StartLeaderElectionRequestProto request) throws IOException {
      return StartLeaderElectionReplyProto.parseFrom(
          send(request.getServerRequest(), Call.ELECT, request));
    }

    @Override
    public RpcType getRpcType() {
      return new RaftOverHttp();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
      return new InetSocketAddress(0);
    }

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

    @Override
    public void close() {}
  }
}
