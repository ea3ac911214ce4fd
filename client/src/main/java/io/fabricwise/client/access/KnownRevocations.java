package io.fabricwise.client.access;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.api.Revoked;
import io.fabricwise.model.codec.BlankChecksum;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The revocations that a cluster folder has learned of. By them its users turn a revoked node away,
 * and the authority's folder tells nodes that have lost theirs. It is a spare copy, so a file that
 * cannot be read or written stops nothing.
 */
public final class KnownRevocations {
  private static final System.Logger LOG = System.getLogger(KnownRevocations.class.getName());

  /** One for each folder, so that what is learned counts even if the folder cannot be written. */
  private static final Map<Path, KnownRevocations> BY_FOLDER = new ConcurrentHashMap<>();

  private final Path file;
  private final AtomicBoolean hasWarned = new AtomicBoolean();

  /** All that this process has read or been told. A revocation is never undone. */
  private final Set<String> known = ConcurrentHashMap.newKeySet();

  private KnownRevocations(Path folder) {
    file = folder.resolve("revoked.json");
  }

  public static KnownRevocations in(Path folder) {
    return BY_FOLDER.computeIfAbsent(folder.toAbsolutePath().normalize(), KnownRevocations::new);
  }

  /** By what this process knows already, so it never waits for the disk. */
  public boolean contains(String serial) {
    return known.contains(serial);
  }

  /** Other processes add to the file, so each call reads it. */
  public SortedSet<String> serials() {
    known.addAll(saved());
    return new TreeSet<>(known);
  }

  private Set<String> saved() {
    try {
      return Json.read(BlankChecksum.checked(Files.readAllBytes(file)), Revoked.class).serials();
    } catch (NoSuchFileException none) {
      return Set.of();
    } catch (IOException | BadInputException e) {
      LOG.log(
          e instanceof BadInputException && !hasWarned.getAndSet(true)
              ? System.Logger.Level.WARNING
              : System.Logger.Level.DEBUG,
          file + " cannot be read, so the revocations will be learned again: " + e.getMessage());
      return Set.of();
    }
  }

  /** They count at once, and the caller does not wait for the disk. */
  public void addInBackground(Collection<String> more) {
    known.addAll(more);
    new Thread(() -> add(more), "save-revocations").start();
  }

  public synchronized void add(Collection<String> more) {
    known.addAll(more);
    Set<String> saved = saved();
    known.addAll(saved);
    if (saved.containsAll(known)) {
      return;
    }
    try {
      PrivateFiles.replace(
          file, BlankChecksum.addTo(Json.write(new Revoked(new TreeSet<>(known)))));
    } catch (IOException e) {
      LOG.log(System.Logger.Level.DEBUG, "The next user will learn the revocations again", e);
    }
  }
}
