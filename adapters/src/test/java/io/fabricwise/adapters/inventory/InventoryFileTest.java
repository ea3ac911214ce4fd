package io.fabricwise.adapters.inventory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Transport;
import io.fabricwise.model.Placement;
import io.fabricwise.wire.Frame;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InventoryFileTest {
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final AtomicInteger vouched = new AtomicInteger();
  private volatile boolean replaced;
  @TempDir Path folder;

  private InventoryFile.Running start(Inventory inventory) {
    events.add("start " + inventory.racks().getFirst().prefix());
    return new InventoryFile.Running() {
      @Override
      public Runnable beforeLook() {
        return vouched::incrementAndGet;
      }

      @Override
      public boolean wasReplaced() {
        return replaced;
      }

      @Override
      public void close() {
        events.add("stop");
      }
    };
  }

  private void awaitEvent(String text) {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> events.stream().anyMatch(each -> each.contains(text)));
  }

  /** C7055. */
  @Test
  void theFirstStartWaitsForTheRecorders() throws Exception {
    Path file = Files.writeString(folder.resolve("inventory"), "rack 1 10.0.1.0/24 a\n");
    Transport nowhere =
        (_, _, _) ->
            new Transport.Connection() {
              @Override
              public void send(Frame frame) {}

              @Override
              public void close() {}
            };
    Agent away = Agent.polled(nowhere, Placement.evenlyOver(List.of("a")), new AgentOptions());
    InventoryFile.Starter starter =
        inventory -> {
          if (events.size() < 2) {
            away.device("inventory");
          }
          return start(inventory);
        };

    InventoryFile.follow(file, starter, events::add).close();

    assertThat(events).hasSize(4).endsWith("start 10.0.1.0/24", "stop");
    assertThat(events.getFirst()).contains("did not answer");
  }

  @Test
  void anAdapterThatWasReplacedDoesNotBeginAgain() throws Exception {
    Path file = Files.writeString(folder.resolve("inventory"), "rack 1 10.0.1.0/24 a\n");
    try (InventoryFile _ = InventoryFile.follow(file, this::start, events::add)) {
      replaced = true;
      Files.writeString(file, "rack 1 10.0.20.0/24 a\n");
      awaitEvent("stop");
    }

    assertThat(events).noneMatch(event -> event.startsWith("start 10.0.20"));
    assertThat(events).anyMatch(event -> event.contains("another adapter has taken over"));
  }

  @Test
  void anEditRestartsTheAdapterAndABadOneIsReportedAndNotVouchedFor() throws Exception {
    Path file = Files.writeString(folder.resolve("inventory"), "rack 1 10.0.1.0/24 a\n");
    try (InventoryFile _ = InventoryFile.follow(file, this::start, events::add)) {
      Files.writeString(file, "rack 1 ten a\n");
      awaitEvent("inventory:1");
      int before = vouched.get();
      Files.writeString(file, "rack one 10.0.1.0/24 a\n");
      await().atMost(Duration.ofSeconds(60)).until(() -> events.size() == 3);
      assertThat(vouched).hasValue(before);
      assertThat(events).doesNotContain("stop");

      Files.writeString(file, "rack 1 10.0.20.0/24 a\n");

      awaitEvent("start 10.0.20.0/24");
      assertThat(events).containsOnlyOnce("stop");
      await().atMost(Duration.ofSeconds(60)).until(() -> vouched.get() > before);
    }
  }
}
