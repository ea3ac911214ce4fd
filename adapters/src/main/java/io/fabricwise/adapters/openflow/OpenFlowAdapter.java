package io.fabricwise.adapters.openflow;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.adapters.AdapterLoop;
import io.fabricwise.adapters.config.ConfigSource;
import io.fabricwise.adapters.config.ConfigWatcher;
import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.adapters.inventory.LinkMonitor;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.io.Closeable;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Records the inventory, its OpenFlow switches, their links and their flow files, until closed. */
public final class OpenFlowAdapter implements Closeable {
  /** The inventory's setting that makes a switch this adapter's. */
  static final String ADDRESS = "openflow";

  public static final String FILES_DEVICE = "flow-files";
  public static final String MONITOR_DEVICE = "openflow-links";

  private final List<AdapterLoop> loops = new ArrayList<>();

  private OpenFlowAdapter() {}

  /**
   * @param flowFiles a folder or git repository of flow and group files, if there is one
   */
  public static OpenFlowAdapter start(
      Agent agent, Inventory inventory, @Nullable Path flowFiles, Consumer<String> log)
      throws IOException, InterruptedException {
    List<String> names = bridges(inventory);
    require(!names.isEmpty(), "the inventory has no line such as: switch NAME openflow=unix:PATH");
    // Opening a device ends its running writer, so bad input must be refused before that.
    Map<String, SocketAddress> addresses = new LinkedHashMap<>();
    for (String name : names) {
      addresses.put(name, Connection.address(inventory.setting(name, ADDRESS).orElseThrow()));
      Wiring _ = new Wiring(name, inventory);
    }
    if (flowFiles != null) {
      ConfigSource.open(flowFiles).close();
    }

    Device description = AdapterLoop.resume(agent, Relations.INVENTORY_DEVICE);
    describe(description, inventory, flowFiles != null);
    description.onRestart(
        _ -> Thread.startVirtualThread(() -> describe(description, inventory, flowFiles != null)));
    Device monitor = AdapterLoop.resume(agent, MONITOR_DEVICE);
    monitor.restated();
    LinkMonitor links = new LinkMonitor(monitor);
    monitor.onRestart(incarnation -> Thread.startVirtualThread(() -> links.restate(incarnation)));
    OpenFlowAdapter adapter = new OpenFlowAdapter();
    FlowFiles files = new FlowFiles();
    if (flowFiles != null) {
      adapter.watch(agent, flowFiles, files, log);
    }
    addresses.forEach(
        (name, address) -> {
          Bridge bridge = new Bridge(name, inventory, files, links, log);
          adapter.loops.add(
              AdapterLoop.start(
                  agent,
                  name,
                  description,
                  new SwitchSession(agent, address, bridge, files, log),
                  log));
        });
    return adapter;
  }

  private static List<String> bridges(Inventory inventory) {
    return inventory.switches().keySet().stream()
        .filter(name -> inventory.setting(name, ADDRESS).isPresent())
        .toList();
  }

  private static void describe(Device device, Inventory inventory, boolean hasFiles) {
    long incarnation = device.incarnation();
    inventory.recordRacks(device);
    Inventory.recordRole(device, Relations.MONITOR, MONITOR_DEVICE);
    for (String name : bridges(inventory)) {
      device.insert(Tuple.of(Relations.BRIDGE, Map.of("switch", name), Map.of()), Source.INVENTORY);
    }
    if (hasFiles) {
      Inventory.recordRole(device, Relations.REPOSITORY, FILES_DEVICE);
    }
    inventory.switches().keySet().stream()
        .flatMap(name -> inventory.setting(name, "controller").stream())
        .distinct()
        .forEach(
            app ->
                device.insert(
                    Tuple.of(Relations.CONTROLLER, Map.of("device", app), Map.of("app", app)),
                    Source.INVENTORY));
    device.restated(incarnation);
  }

  /** Returns once the files have been tried, so that no switch's entry is heard of before them. */
  private void watch(Agent agent, Path path, FlowFiles files, Consumer<String> log)
      throws InterruptedException {
    CountDownLatch tried = new CountDownLatch(1);
    AdapterLoop.Session session =
        device -> {
          try (ConfigSource source = ConfigSource.open(path)) {
            files.follow(ConfigWatcher.begin(device, source, FlowFiles::read, agent::now));
            tried.countDown();
            while (true) {
              files.refresh();
              Thread.sleep(ConfigWatcher.POLL);
            }
          } finally {
            files.forget();
            tried.countDown();
          }
        };
    loops.add(
        AdapterLoop.start(
            agent, FILES_DEVICE, agent.device(Relations.INVENTORY_DEVICE), session, log));
    tried.await();
  }

  @Override
  public void close() {
    loops.reversed().forEach(AdapterLoop::close);
  }
}
