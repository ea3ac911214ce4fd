package io.fabricwise.simulator.control.devices;

import io.fabricwise.model.RecordId;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.fabric.Layout;
import io.fabricwise.simulator.hosts.Call;
import io.fabricwise.simulator.hosts.Codec;
import io.fabricwise.simulator.hosts.Courier;
import io.fabricwise.simulator.hosts.Hosts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** All the fabric's switches, as the controllers reach them: directly, or by way of their share. */
public final class Switches {
  private static final int CHANGES_PER_PARCEL = 10_000;
  private static final int EXPECTED_AT_ONCE = 64;

  /** {@code first} is a part of the first state, which is never short of room. */
  private record Message(TableChange change, boolean first, long time) {}

  record Power(int device, boolean on) {}

  record Reissue(String app, RecordId deploy, long time) {}

  private static final Call<List<Message>, Call.Nothing> CHANGES =
      Call.order(
          "changes",
          new Codec<Message>(
                  (out, message) -> {
                    TableChange.CODEC.write(out, message.change);
                    Codec.TRUTH.write(out, message.first);
                    out.signed(message.time);
                  },
                  in -> new Message(TableChange.CODEC.read(in), Codec.TRUTH.read(in), in.signed()))
              .list());
  private static final Call<Power, Call.Nothing> POWER =
      Call.order("power", Codec.json(Power.class));
  private static final Call<Reissue, Call.Nothing> REISSUE =
      Call.order("reissue", Codec.json(Reissue.class));

  private final Network network;
  private final Hosts hosts;
  private final Layout layout;
  private final SwitchWriter writer;
  private final Courier<Message> courier;

  public Switches(Fabric fabric, Network network, Hosts hosts, Set<Integer> reissuedOn) {
    this.network = network;
    this.hosts = hosts;
    layout = new Layout(fabric, hosts.count());
    writer = new SwitchWriter(fabric, network, reissuedOn);
    courier = new Courier<>(hosts, CHANGES, CHANGES_PER_PARCEL);
    hosts.obey(
        CHANGES,
        messages -> {
          network.observe(messages.stream().mapToLong(Message::time).max().orElse(0));
          messages.forEach(message -> make(message.change(), message.first()));
        });
    hosts.obey(POWER, power -> network.tables(power.device()).power(power.on()));
    hosts.obey(
        REISSUE,
        reissue -> {
          network.observe(reissue.time());
          writer.reissue(reissue.app(), reissue.deploy());
        });
  }

  /** The numbers of this share's switches. */
  public int[] own() {
    return layout.switchesOf(hosts.here());
  }

  /** Each switch gets its changes in order. Those of other shares are made by {@link #flush}. */
  public void send(List<TableChange> changes, boolean first) {
    Map<Integer, List<Message>> away = new HashMap<>();
    long time = hosts.count() > 1 ? network.now() : 0;
    for (int i = 0; i < changes.size(); i++) {
      if (i % EXPECTED_AT_ONCE == 0) {
        expect(changes.subList(i, Math.min(changes.size(), i + EXPECTED_AT_ONCE)));
      }
      TableChange change = changes.get(i);
      int share = layout.shareOf(change.device());
      if (share == hosts.here()) {
        make(change, first);
      } else {
        away.computeIfAbsent(share, _ -> new ArrayList<>()).add(new Message(change, first, time));
      }
    }
    away.forEach(courier::send);
  }

  /** Each change finds its switch cold, and in a short loop of their own the misses overlap. */
  private void expect(List<TableChange> changes) {
    for (TableChange change : changes) {
      if (layout.shareOf(change.device()) == hosts.here()) {
        network.tables(change.device()).expect(change.tuple());
      }
    }
  }

  private void make(TableChange change, boolean first) {
    if (first) {
      writer.make(change);
    } else {
      writer.write(change);
    }
  }

  public void flush() {
    courier.flush();
  }

  /** Waits only for the shares that have these changes' switches. */
  public void flush(List<TableChange> changes) {
    courier.flush(
        changes.stream()
            .map(change -> layout.shareOf(change.device()))
            .collect(Collectors.toSet()));
  }

  public void power(int device, boolean on) {
    hosts.call(layout.shareOf(device), POWER, new Power(device, on));
  }

  public void reissue(String app, RecordId deploy) {
    hosts.all(REISSUE, new Reissue(app, deploy, network.now()));
  }
}
