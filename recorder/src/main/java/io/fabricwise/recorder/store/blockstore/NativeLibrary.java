package io.fabricwise.recorder.store.blockstore;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Loads RocksDB. Left to itself, it unpacks 17 MB into the temporary folder and deletes them at
 * exit, which a killed node never reaches. A library that is loaded no longer needs its file.
 */
final class NativeLibrary {
  private NativeLibrary() {}

  static synchronized void load() {
    try {
      Path folder = Files.createTempDirectory("fabricwise-rocksdb");
      try {
        NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      } catch (UnsatisfiedLinkError e) {
        throw new IOException(e.getMessage());
      } finally {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot load RocksDB from the temporary folder", e);
    }
    RocksDB.loadLibrary();
  }
}
