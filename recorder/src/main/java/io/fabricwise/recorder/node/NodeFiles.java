package io.fabricwise.recorder.node;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.codec.Json;
import io.fabricwise.recorder.cluster.KnownMap;
import io.fabricwise.recorder.store.StreamStore;
import io.fabricwise.recorder.store.journal.Disk;
import io.fabricwise.wire.peer.DiskNote;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a data folder holds beside the store: whose it is, and the map that the node acts on.
 *
 * <p>The cluster's folder has a map too, which anyone may have put there. That one only says where
 * to find the others, and whether the cluster has changed since it was founded.
 */
final class NodeFiles implements KnownMap.Disk {
  private static final Logger LOG = LoggerFactory.getLogger(NodeFiles.class);
  private static final int MAP_FORMAT = 2;

  /** Format 1 had neither of the last two. */
  private record SavedMap(int format, JsonNode map, String cluster, String checksum) {}

  private final ClusterFolder folder;
  private final String name;
  private final Path data;
  private final Path mapFile;
  private final OwnerFile owner;
  private volatile List<String> toldMembers = List.of();

  /** Refuses another node's data folder, before anything in it is opened. */
  NodeFiles(ClusterFolder folder, String name) throws IOException {
    this.folder = folder;
    this.name = name;
    data = folder.dataDir(name);
    mapFile = data.resolve(ClusterFolder.MAP_FILE);
    owner = new OwnerFile(data, name, folder.id());
  }

  /** The map to start with. Makes the folder this node's, if it did not name one. */
  KnownMap open(StreamStore store) throws IOException {
    DiskNote note = DiskNote.parseFrom(store.note());
    boolean saved = !Files.notExists(mapFile);
    boolean used = note.getMapVersion() > 0 || !store.recovered().isEmpty();
    ClusterMap map =
        saved
            ? withAddressesOf(folder.map(), readMap())
            : used && folder.map().version() > 1
                ? ClusterFolder.readFounded(folder.path()).map()
                : folder.map();
    require(
        note.getMapVersion() <= map.version(),
        "%s last ran with map %s, and %s is missing or older. Put it back. Or, if all the other nodes are up, empty the data folder, and they will refill it",
        name,
        note.getMapVersion(),
        mapFile);
    require(
        owner.namesThisNode() || couldBeOwn(map, note, store),
        "%s holds another node's data, not that of %s. Nothing was changed. Give each node its own data folder",
        data,
        name);
    owner.writeUnlessSound();
    if (saved && !new String(Files.readAllBytes(mapFile), UTF_8).equals(text(map))) {
      // It has new addresses, or no checksum yet.
      write(map);
    }
    folder.remember(map);
    if (saved) {
      tellTheMachine(map);
      return new KnownMap(map, this);
    }
    ClusterMap latest = used || store.origin().isPresent() ? map : askTheMachine(map);
    return latest.version() == 1 ? new KnownMap(latest, this) : KnownMap.awaited(latest, this);
  }

  /** A cluster folder that has been copied afresh may lack members that the machine knows of. */
  private ClusterMap askTheMachine(ClusterMap inFolder) {
    Path machine = MachineFolder.of(folder, name).orElse(null);
    try {
      ClusterMap last = machine == null ? inFolder : ClusterFolder.newerOf(inFolder, machine);
      if (!inFolder.names().containsAll(last.names())) {
        LOG.warn(
            "This machine has known the nodes {}, and waits for them. If they are gone for good, delete {} and restart",
            last.names(),
            machine);
        return last;
      }
    } catch (IOException | BadInputException e) {
      LOG.warn("Going by the cluster folder's map: {}", e.getMessage());
    }
    return inFolder;
  }

  private void tellTheMachine(ClusterMap map) {
    if (map.names().equals(toldMembers)) {
      return;
    }
    toldMembers = map.names();
    try {
      Optional<Path> own = MachineFolder.of(folder, name);
      if (own.isPresent()) {
        ClusterFolder.save(map, own.get());
      }
    } catch (IOException e) {
      LOG.warn("The machine will not remember map {}: {}", map.version(), e.toString());
    }
  }

  /** For a folder that names no owner, as after a restore. No disk remembers itself as a peer. */
  private boolean couldBeOwn(ClusterMap map, DiskNote note, StreamStore store) {
    return map.member(name).isPresent()
        && !note.containsPeerGenerations(name)
        && (map.version() > 1
            || store.recovered().stream()
                .allMatch(log -> map.shardOf(log.id().device()).involves(name)));
  }

  private static ClusterMap withAddressesOf(ClusterMap offered, ClusterMap own) {
    ClusterMap renumbered = offered.numbered(own.version());
    boolean onlyMoved =
        !renumbered.equals(own) && renumbered.withoutAddresses().equals(own.withoutAddresses());
    return onlyMoved && offered.version() > own.version() ? offered : own;
  }

  /**
   * Stays the same from start to start, and changes when the folder's files have been copied or put
   * back. It is kept in a file that names its own inode, and that each start makes anew, so that no
   * tool can take an earlier one for unchanged. Never 0.
   */
  long stamp() throws IOException {
    Path file = data.resolve("STAMP");
    String found = Files.notExists(file) ? "" : new String(Files.readAllBytes(file), UTF_8);
    boolean original = found.matches("(?s)[0-9a-f]{16} .*") && found.endsWith(identityOf(file));
    long stamp =
        original ? HexFormat.fromHexDigitsToLong(found, 0, 16) : new SecureRandom().nextLong() | 1;
    Path next = data.resolve("STAMP.new");
    Files.deleteIfExists(next);
    FileTime created = Files.getLastModifiedTime(Files.createFile(next));
    Files.writeString(next, HexFormat.of().toHexDigits(stamp) + identityOf(next));
    // Where a file system keeps no time of birth, this one is given for it.
    Files.setLastModifiedTime(next, created);
    try (FileChannel written = FileChannel.open(next, StandardOpenOption.WRITE)) {
      written.force(true);
    }
    try (FileChannel old = original ? FileChannel.open(file, StandardOpenOption.WRITE) : null) {
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
      Disk.LOCAL.syncDirectory(data);
      // A copy that was made of hard links has this very file.
      if (old != null) {
        old.truncate(0).force(true);
      }
    }
    return stamp;
  }

  private static String identityOf(Path file) throws IOException {
    long born = Files.readAttributes(file, BasicFileAttributes.class).creationTime().toMillis();
    return " " + Files.getAttribute(file, "unix:ino") + " " + born + "\n";
  }

  private ClusterMap readMap() throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(mapFile);
      JsonNode whole = Json.tree(bytes);
      boolean old = whole.path("format").asInt() == 1 && !whole.has("checksum");
      SavedMap saved = Json.readStored(bytes, "format", old ? 1 : MAP_FORMAT, SavedMap.class);
      require(saved.map() != null, "it holds no map");
      require(
          old || checksum(saved.cluster(), saved.map()).equals(saved.checksum()),
          "its checksum is wrong");
      require(old || folder.id().equals(saved.cluster()), "it is cluster %s's", saved.cluster());
      return Json.read(saved.map().toString().getBytes(UTF_8), ClusterMap.class);
    } catch (BadInputException e) {
      throw new BadInputException(
          mapFile
              + " cannot be used: "
              + e.getMessage()
              + ". Nothing was changed. Put the data/map.json of a running node in its place",
          e);
    }
  }

  @Override
  public void write(ClusterMap map) throws IOException {
    PrivateFiles.replace(mapFile, text(map));
    // This outlives an emptied data folder, and then keeps the node from founding the cluster anew.
    folder.remember(map);
    tellTheMachine(map);
    LOG.info(
        "Map {}: {} nodes, {} shards moving",
        map.version(),
        map.members().size(),
        map.shards().stream().filter(shard -> shard.move() != null).count());
  }

  private String text(ClusterMap map) {
    JsonNode json = Json.parse(Json.write(map));
    return Json.write(new SavedMap(MAP_FORMAT, json, folder.id(), checksum(folder.id(), json)))
        + "\n";
  }

  private static String checksum(String cluster, JsonNode map) {
    return Hashing.crc32c().hashString(cluster + " " + map, UTF_8).toString();
  }
}
