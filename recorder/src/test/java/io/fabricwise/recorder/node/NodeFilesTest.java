package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.Json;
import io.fabricwise.recorder.cluster.KnownMap;
import io.fabricwise.recorder.cluster.Membership;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.wire.peer.DiskNote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFilesTest {
  private static final String A = "recorder-0";
  private static final String B = "recorder-1";

  @TempDir Path directory;
  private ClusterFolder folder;
  private Path data;
  private Store store;

  @BeforeEach
  void create() throws IOException {
    folder = LocalCluster.create(directory.resolve("cluster"), 4);
    data = Files.createDirectories(folder.dataDir(A));
    store = Store.open(data, StoreOptions.DEFAULTS, _ -> {});
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  @Test
  void anotherNodeOrClusterIsRefusedTheFolder() throws IOException {
    open();
    ClusterFolder other = LocalCluster.create(directory.resolve("other"), 4);
    Files.createSymbolicLink(folder.dataDir(B), data);
    Files.createSymbolicLink(other.dataDir(A), data);

    assertThatThrownBy(() -> new NodeFiles(folder, B)).hasMessageContaining("belongs to node " + A);
    assertThatThrownBy(() -> new NodeFiles(other, A)).hasMessageContaining(folder.id());
  }

  @Test
  void aDamagedOwnerFileIsWrittenAgainAndStillKeepsOthersOut() throws IOException {
    open();
    Files.createSymbolicLink(folder.dataDir(B), data);
    Path file = data.resolve("OWNER");
    byte[] sound = Files.readAllBytes(file);
    List<byte[]> damaged = new ArrayList<>(List.of(new byte[0], new byte[sound.length]));
    for (int at = 0; at < sound.length; at++) {
      damaged.add(sound.clone());
      damaged.getLast()[at] ^= 1;
    }
    store.writeNote(
        DiskNote.newBuilder().setMapVersion(1).putPeerGenerations(B, 7).build().toByteArray());

    for (byte[] bytes : damaged) {
      Files.write(file, bytes);
      assertThatThrownBy(() -> new NodeFiles(folder, B).open(store))
          .hasMessageContaining("Give each node its own data folder");
      open();
      assertThat(file).hasBinaryContent(sound);
    }
  }

  @Test
  void anOwnerFileWithoutAChecksumIsBelieved() throws IOException {
    Files.createSymbolicLink(folder.dataDir(B), data);
    Files.writeString(data.resolve("OWNER"), "node " + A + " of cluster " + folder.id() + "\n");

    assertThatThrownBy(() -> new NodeFiles(folder, B)).hasMessageContaining("belongs to node " + A);
    assertThat(open().map()).isEqualTo(folder.map());
  }

  @Test
  void aFolderThatNamesNoOwnerIsJudgedByItsPeers() {
    store.writeNote(
        DiskNote.newBuilder().setMapVersion(1).putPeerGenerations(A, 7).build().toByteArray());

    assertThatThrownBy(this::open).hasMessageContaining("another node's data");
    assertThat(data.resolve("OWNER")).doesNotExist();
  }

  @Test
  void orByItsShards() {
    String foreign =
        IntStream.range(0, 100)
            .mapToObj(number -> "tor-" + number)
            .filter(device -> !folder.map().shardOf(device).involves(A))
            .findFirst()
            .orElseThrow();
    store.create(new StreamId(foreign, 1, StreamKind.STATE), 1);

    assertThatThrownBy(this::open).hasMessageContaining("another node's data");
  }

  @Test
  void noFlippedBitInTheMapIsBelieved() throws IOException {
    ClusterMap map = zoned("east");
    open().disk().write(new ClusterMap(12, 120, map.members(), map.shards().subList(0, 2)));
    ClusterMap sound = open().map();
    byte[] saved = Files.readAllBytes(data.resolve("map.json"));

    for (int bit = 0; bit < 8 * saved.length; bit++) {
      byte[] damaged = saved.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      Files.write(data.resolve("map.json"), damaged);
      try {
        assertThat(open().map()).isEqualTo(sound);
      } catch (BadInputException refused) {
        assertThat(refused).hasMessageContaining("map.json cannot be used");
      }
    }
  }

  @Test
  void aMapWithoutAChecksumGetsOneUnlessItNamesANodeTwice() throws IOException {
    String old = Json.write(Map.of("format", 1, "map", zoned("east")));
    Files.writeString(
        data.resolve("map.json"),
        old.replace("\"" + B + "\",\"recorder-2", "\"" + B + "\",\"" + B));
    assertThatThrownBy(this::open).hasMessageContaining("a shard needs different nodes");

    Files.writeString(data.resolve("map.json"), old);
    assertThat(open().map()).isEqualTo(zoned("east"));
    assertThat(data.resolve("map.json")).content().contains("checksum");
  }

  @Test
  void theClusterFoldersMapIsNeverActedOn() throws IOException {
    ClusterMap first = folder.map();
    ClusterMap own = zoned("east");
    folder = folder.remember(zoned("west").numbered(40));
    assertThat(open().isAwaited()).as("on an empty disk").isTrue();

    store.writeNote(DiskNote.newBuilder().setMapVersion(1).build().toByteArray());
    assertThat(open().map()).as("on a disk that ran with the first map").isEqualTo(first);

    open().disk().write(own);
    assertThat(open().map()).isEqualTo(own);
  }

  @Test
  void anEmptiedFounderRemembersThatTheClusterHasChanged() throws IOException {
    open().disk().write(zoned("east"));

    Files.delete(data.resolve("map.json"));
    folder = ClusterFolder.read(folder.path());

    assertThat(open().isAwaited()).isTrue();
  }

  @Test
  void aCopyHasAnotherStamp() throws IOException {
    open();
    long stamp = new NodeFiles(folder, A).stamp();
    open();
    assertThat(new NodeFiles(folder, A).stamp()).isEqualTo(stamp);

    Path copy =
        Files.copy(data.resolve("STAMP"), data.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.move(copy, data.resolve("STAMP"), StandardCopyOption.REPLACE_EXISTING);

    assertThat(new NodeFiles(folder, A).stamp()).isNotEqualTo(stamp);
  }

  @Test
  void soHasOneThatIsPutBackInPlace() throws IOException {
    long stamp = new NodeFiles(folder, A).stamp();
    byte[] copied = Files.readAllBytes(data.resolve("STAMP"));
    assertThat(new NodeFiles(folder, A).stamp()).isEqualTo(stamp);

    Files.write(data.resolve("STAMP"), copied);

    assertThat(new NodeFiles(folder, A).stamp()).isNotEqualTo(stamp);
  }

  @Test
  void andOneThatIsMadeOfHardLinks() throws IOException {
    long stamp = new NodeFiles(folder, A).stamp();
    Path copy = Files.createLink(data.resolve("copy"), data.resolve("STAMP"));
    assertThat(new NodeFiles(folder, A).stamp()).isEqualTo(stamp);

    Files.move(copy, data.resolve("STAMP"), StandardCopyOption.REPLACE_EXISTING);

    assertThat(new NodeFiles(folder, A).stamp()).isNotEqualTo(stamp);
  }

  @Test
  void itsMachineRemembersThatTheClusterHasGrownWhenTheFolderIsCopiedAfresh() throws IOException {
    open().disk().write(zoned("east"));
    setUpAgain();
    assertThat(open().isAwaited()).as("it knows every member").isFalse();

    open()
        .disk()
        .write(Membership.add(folder.map(), new ClusterMap.Member("later", "localhost", 1)));
    setUpAgain();
    assertThat(open().isAwaited()).isTrue();
    assertThat(open().map().names()).contains("later");
  }

  private void setUpAgain() throws IOException {
    Files.delete(data.resolve("map.json"));
    Files.delete(folder.path().resolve("map.json"));
    folder = ClusterFolder.read(folder.path());
  }

  private ClusterMap zoned(String zone) {
    return Membership.add(folder.map(), folder.map().members().getFirst().inZone(zone));
  }

  private KnownMap open() throws IOException {
    return new NodeFiles(folder, A).open(store);
  }
}
