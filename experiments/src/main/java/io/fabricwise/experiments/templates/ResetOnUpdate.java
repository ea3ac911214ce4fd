package io.fabricwise.experiments.templates;

import io.fabricwise.model.Times;
import io.fabricwise.model.packet.Train;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * The scheme of Chen et al. (SIGMOD 2017): the first packet of a class records its tree, and each
 * update makes every switch forget its classes. A class here is a whole path, the widest that can
 * share a tree, and resets arrive at once and evenly spaced.
 */
final class ResetOnUpdate {
  private final long resetsASecond;
  private final Long2LongOpenHashMap recordedIn = new Long2LongOpenHashMap();
  private long trees;

  ResetOnUpdate(long resetsASecond) {
    this.resetsASecond = resetsASecond;
    recordedIn.defaultReturnValue(-1);
  }

  void add(long path, Train train) {
    for (int i = 0; i < train.size(); i++) {
      long time = train.time(i);
      long resets =
          time / Times.SECOND * resetsASecond + time % Times.SECOND * resetsASecond / Times.SECOND;
      if (recordedIn.put(path, resets) != resets) {
        trees++;
      }
    }
  }

  /** How many trees were recorded since the last call. */
  long takeTrees() {
    long taken = trees;
    trees = 0;
    return taken;
  }
}
