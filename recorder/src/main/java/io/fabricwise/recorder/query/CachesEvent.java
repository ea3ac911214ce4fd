package io.fabricwise.recorder.query;

import com.github.benmanes.caffeine.cache.Cache;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** For the JDK's flight recorder: the bytes that a node keeps for questions, by their own count. */
@Name("fabricwise.Caches")
@StackTrace(false)
final class CachesEvent extends Event {
  long index;
  long tables;
  long selects;
  long destinations;
  long recordsById;

  static long bytesOf(Cache<?, ?> cache) {
    return cache.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }
}
