package io.fabricwise.client;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fabricwise.client.access.Authority;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.client.access.Role;
import io.fabricwise.client.access.Tls;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.Placement;
import io.fabricwise.model.codec.BlankChecksum;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A folder that says where a cluster's nodes are, and holds a credential for it. Nodes on this
 * machine also keep their own credentials, data and logs in it.
 *
 * @param map the newest that the folder has learned of, which may be stale
 * @param credential the file that connections show
 */
public record ClusterFolder(Path path, String id, ClusterMap map, Path credential) {
  public static final String FIRST_ADMIN = "admin";
  public static final String MAP_FILE = "map.json";

  private static final int VERSION = 1;
  private static final int MAP_FORMAT = 1;
  private static final String FILE = "cluster.json";
  private static final String HOSTS_FOLDER = "hosts";
  private static final String TRUST_FILE = "ca.pem";
  private static final String CREDENTIAL_FILE = "credential.pem";
  private static final String AUTHORITY_FOLDER = "authority";

  public record Node(String name, String host, int port) {
    /** Nothing listens on port 0, so a member whose address cannot be used is simply down. */
    static Node of(ClusterMap.Member member) {
      return member.hasUsableAddress()
          ? new Node(member.name(), member.host(), member.port())
          : new Node(member.name(), "127.0.0.1", 0);
    }

    /** As a URL has it. Unlike {@code HostAndPort}, this takes what a stored map may hold. */
    public static String address(String host, int port) {
      return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    public URI url() {
      return URI.create("https://" + address(host, port));
    }
  }

  /** The cluster as it was founded. Later maps are in a file beside it. */
  private record Contents(
      int version, String id, List<Founder> nodes, @Nullable Integer replaceAfterSeconds) {}

  private record SavedMap(int format, ClusterMap map) {}

  private record Founder(
      String name,
      String host,
      int port,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String zone) {}

  public ClusterFolder {
    path = path.toAbsolutePath().normalize();
  }

  public static boolean existsAt(Path path) {
    return Files.exists(path.resolve(FILE));
  }

  /** Writes a new cluster's folder: its authority, an admin's credential, and one for each node. */
  public static ClusterFolder create(
      Path path, ClusterMap map, @Nullable Credential operatorsAuthority) throws IOException {
    require(!existsAt(path), "%s already holds a cluster", path);
    map.names().forEach(ClusterFolder::checkNotReserved);
    ClusterFolder folder =
        new ClusterFolder(
            path,
            HexFormat.of().toHexDigits(new SecureRandom().nextLong()),
            map,
            path.resolve(CREDENTIAL_FILE));
    Authority authority =
        Authority.create(path.resolve(AUTHORITY_FOLDER), folder.id(), operatorsAuthority);
    PrivateFiles.replace(folder.trustFile(), Credential.pem(authority.certificate()));
    authority
        .issue(new Grant(FIRST_ADMIN, Role.ADMIN, List.of()), null, Authority.DEFAULT_LIFE)
        .write(folder.credential());
    for (ClusterMap.Member member : map.members()) {
      folder.issueTo(member);
    }
    Config.DEFAULTS.write(path);
    save(map, path);
    folder.write();
    return folder;
  }

  /** Writes a node's credential into this folder, which must have the authority. */
  public void issueTo(ClusterMap.Member node) throws IOException {
    authority()
        .issue(new Grant(node.name(), Role.NODE, List.of()), node.host(), Authority.DEFAULT_LIFE)
        .write(path.resolve(node.name()).resolve(CREDENTIAL_FILE));
  }

  public static void checkNotReserved(String node) {
    require(
        !Set.of(FIRST_ADMIN, AUTHORITY_FOLDER, HOSTS_FOLDER).contains(node),
        "a node cannot be named '%s'",
        node);
  }

  public static ClusterFolder read(Path path) {
    ClusterFolder founded = readFounded(path);
    try {
      return founded.with(newerOf(founded.map(), path));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** With the cluster's first map, whatever the folder has learned since. */
  public static ClusterFolder readFounded(Path path) {
    Path file = path.resolve(FILE);
    require(
        existsAt(path),
        "%s holds no cluster. Start one with: fabricwise cluster up --cluster %s",
        path,
        path);
    try {
      Contents contents =
          Json.readStored(
              BlankChecksum.checked(Files.readAllBytes(file)), "version", VERSION, Contents.class);
      require(contents.id() != null && contents.nodes() != null, "it needs an id and nodes");
      ClusterMap first =
          ClusterMap.first(
              contents.nodes().stream()
                  .map(
                      node ->
                          new ClusterMap.Member(node.name(), node.host(), node.port())
                              .inZone(node.zone()))
                  .toList(),
              Objects.requireNonNullElse(
                  contents.replaceAfterSeconds(), ClusterMap.DEFAULT_REPLACE_AFTER_SECONDS));
      return new ClusterFolder(path, contents.id(), first, path.resolve(CREDENTIAL_FILE));
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The map that was saved in a folder, unless there is none or the given one is as new. */
  public static ClusterMap newerOf(ClusterMap map, Path folder) throws IOException {
    Path file = folder.resolve(MAP_FILE);
    if (!Files.exists(file)) {
      return map;
    }
    try {
      ClusterMap saved =
          Json.readStored(
                  BlankChecksum.checked(Files.readAllBytes(file)),
                  "format",
                  MAP_FORMAT,
                  SavedMap.class)
              .map();
      require(saved != null, "it holds no map");
      return saved.version() > map.version() ? saved : map;
    } catch (BadInputException e) {
      throw new BadInputException(file + " cannot be read: " + e.getMessage(), e);
    }
  }

  /** Returns once the map is synced. */
  public static void save(ClusterMap map, Path folder) throws IOException {
    PrivateFiles.replace(
        folder.resolve(MAP_FILE), BlankChecksum.addTo(Json.write(new SavedMap(MAP_FORMAT, map))));
  }

  public ClusterFolder with(ClusterMap other) {
    return new ClusterFolder(path, id, other, credential);
  }

  /** Keeps a newer map for the next user of the folder, unless the folder cannot be written. */
  public ClusterFolder remember(ClusterMap learned) {
    saveUnless(learned, saved -> saved.version() >= learned.version());
    return learned.version() > map.version() ? with(learned) : this;
  }

  /**
   * Keeps the map that the keepers' leader has just given, whatever its version: the folder's may
   * be from a past that the cluster has been put back from.
   */
  public ClusterFolder adopt(ClusterMap agreed) {
    saveUnless(agreed, agreed::equals);
    return with(agreed);
  }

  private void saveUnless(ClusterMap learned, Predicate<ClusterMap> isAsGood) {
    try {
      if (!isAsGood.test(newerOf(map, path))) {
        save(learned, path);
      }
    } catch (IOException | BadInputException e) {
      System.getLogger(ClusterFolder.class.getName())
          .log(System.Logger.Level.DEBUG, "The next user will learn the map again", e);
    }
  }

  /** Writes the folder to copy to a node's host. It has that node's credential and no other key. */
  public Path writeHostFolder(String name) throws IOException {
    Path other = path.resolve(HOSTS_FOLDER).resolve(name);
    ClusterFolder copy = new ClusterFolder(other, id, map, other.resolve(CREDENTIAL_FILE));
    Credential.read(asNode(name).credential()).write(copy.asNode(name).credential());
    copy.describe(this);
    config().write(other);
    InitFolder.noteIn(other, this);
    // A host that is set up again from its folder must know that the cluster has grown.
    for (String node : names()) {
      if (existsAt(other.resolveSibling(node))) {
        save(map, other.resolveSibling(node));
      }
    }
    return other;
  }

  /** Writes a node's new credential here, and into the folder for its host if there is one. */
  public Path replaceCredentialOf(String name, Credential renewed) throws IOException {
    Path own = asNode(name).credential();
    renewed.write(own);
    Path host = path.resolve(HOSTS_FOLDER).resolve(name);
    if (!Files.exists(host)) {
      return own;
    }
    Path copy = host.resolve(path.relativize(own));
    renewed.write(copy);
    return copy;
  }

  /** Writes a folder to hand to someone: the addresses, whom to trust, and their credential. */
  public ClusterFolder share(Path other, Credential theirs) throws IOException {
    ClusterFolder shared = new ClusterFolder(other, id, map, other.resolve(CREDENTIAL_FILE));
    theirs.write(shared.credential());
    shared.describe(this);
    return shared;
  }

  private void describe(ClusterFolder original) throws IOException {
    PrivateFiles.replace(trustFile(), Files.readString(original.trustFile()));
    // Even the first, so that copying this folder over another cluster's replaces its map too.
    save(map, path);
    PrivateFiles.replace(file(), Files.readString(original.file()));
  }

  private void write() throws IOException {
    List<Founder> founders =
        map.members().stream()
            .map(node -> new Founder(node.name(), node.host(), node.port(), node.zone()))
            .toList();
    PrivateFiles.replace(
        file(),
        BlankChecksum.addTo(
            Json.MAPPER
                .writerWithDefaultPrettyPrinter()
                .writeValueAsString(
                    new Contents(VERSION, id, founders, map.replaceAfterSeconds()))));
  }

  /** The same cluster, reached with a node's credential. */
  public ClusterFolder asNode(String name) {
    return new ClusterFolder(
        path, id, map, path.resolve(node(name).name()).resolve(CREDENTIAL_FILE));
  }

  /** For connections to the nodes, and from anyone. */
  public Tls tls() {
    return tls(server -> server.role() == Role.NODE);
  }

  public Tls tls(Predicate<Grant> mayServe) {
    return Tls.of(trustFile(), credential, id, mayServe);
  }

  public Authority authority() throws IOException {
    return Authority.open(path.resolve(AUTHORITY_FOLDER), id);
  }

  public boolean hasAuthority() {
    return Files.exists(path.resolve(AUTHORITY_FOLDER));
  }

  public Path trustFile() {
    return path.resolve(TRUST_FILE);
  }

  public Path file() {
    return path.resolve(FILE);
  }

  public List<Node> nodes() {
    return map.members().stream().map(Node::of).toList();
  }

  public List<String> names() {
    return map.names();
  }

  public Node node(String name) {
    return nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new BadInputException(
                    "no node is named '"
                        + name
                        + "'; the nodes are "
                        + String.join(", ", names())));
  }

  public Placement placement() {
    return map.placement();
  }

  /** The nodes whose credentials are in this folder, and which can therefore run from it. */
  public List<String> nodesHere() {
    return names().stream().filter(name -> Files.exists(asNode(name).credential())).toList();
  }

  /** Whether the nodes run on other hosts, from folders that were written here. */
  public boolean hasHostFolders() {
    return Files.exists(path.resolve(HOSTS_FOLDER));
  }

  public Config config() {
    try {
      return Config.read(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path dataDir(String node) {
    return path.resolve(config().dataDir()).resolve(node).resolve("data").normalize();
  }

  public Path logFile(String node) {
    return path.resolve(node).resolve("node.log");
  }
}
