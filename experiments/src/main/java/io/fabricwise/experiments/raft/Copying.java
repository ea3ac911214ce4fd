package io.fabricwise.experiments.raft;

import static io.fabricwise.experiments.load.Figures.print;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fabricwise.experiments.load.Frames;
import io.fabricwise.experiments.load.Player;
import io.fabricwise.experiments.load.Store;
import io.fabricwise.experiments.load.Tape;
import io.fabricwise.experiments.peers.Fabricwise;
import io.fabricwise.model.codec.RecordCodec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Gives the same frames to the recorders and to Raft groups, and then kills a node. */
public final class Copying {
  private static final int WARM_SECONDS = 15;
  private static final int SECONDS = 20;
  private static final int DOWN_SECONDS = 5;

  private Copying() {}

  /** A side is {@code streams}, or a number of Raft groups. */
  public static void run(List<String> sides) throws Exception {
    var tape = new Tape(WARM_SECONDS + SECONDS + DOWN_SECONDS + 1);
    for (String side : sides) {
      Path folder = Files.createTempDirectory("copying");
      try (Store store =
          side.equals("streams")
              ? new Fabricwise(folder, Frames.EVERY, new Frames()::batches)
              : new RaftGroups(folder, Integer.parseInt(side))) {
        measure(side, store, new Player(tape, store));
      } finally {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  private static void measure(String side, Store store, Player player) throws Exception {
    player.loadPast();
    store.settle();
    var _ = player.play(WARM_SECONDS);
    double before = store.cpuSeconds();
    Player.Played played = player.play(SECONDS);
    double cpu = store.cpuSeconds() - before;
    double megabytes =
        played.records().stream().mapToLong(each -> RecordCodec.encode(each).length).sum() / 1e6;
    print(
        "%s: %.0f MB, CPU %.0f ms a megabyte; acknowledgements: %s",
        side, megabytes, cpu * 1e3 / megabytes, played.acknowledgements());
    store.loseANode();
    print("%s, a node just killed: %s", side, player.play(DOWN_SECONDS).acknowledgements());
  }
}
