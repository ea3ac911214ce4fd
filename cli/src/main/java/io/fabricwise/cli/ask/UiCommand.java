package io.fabricwise.cli.ask;

import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.common.Target;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.api.SignInLink;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "ui", description = "Prints a link that signs you in to the page, once.")
public final class UiCommand implements Callable<Integer> {
  @Mixin Target target = new Target();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean nodeGiven = target.node != null || target.server != null;
    byte[] reply =
        target.talk(any -> ClusterApi.await(nodeGiven ? link(any) : linkAtFirstNode(any)));
    SignInLink link = Json.readReply(reply, SignInLink.class);
    output.print(link, () -> List.of(link.url()));
    if (!output.json) {
      Output.note("Open it within 5 minutes. It works once, so do not share it.");
    }
    return Output.DONE;
  }

  /** A browser is signed in at one address. If everyone gets the same, shared links just open. */
  private CompletableFuture<byte[]> linkAtFirstNode(ClusterApi any) {
    return link(any.only(ClusterFolder.read(target.folder.path()).nodes().getFirst()))
        .orTimeout(3, TimeUnit.SECONDS)
        .exceptionallyCompose(_ -> link(any));
  }

  private static CompletableFuture<byte[]> link(ClusterApi node) {
    return node.post("links", new byte[0]);
  }
}
