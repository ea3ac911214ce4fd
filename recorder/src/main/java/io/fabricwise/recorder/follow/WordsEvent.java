package io.fabricwise.recorder.follow;

import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** For the JDK's flight recorder: how many devices a question would not read from the index. */
@Name("fabricwise.Words")
@StackTrace(false)
final class WordsEvent extends Event {
  /** For whatever reason. */
  int wordless;

  /** Their home's last frame is too old. */
  int unheard;

  /** Their mark is old, and another holder is further. */
  int disputed;

  /** Their mark is old, and no other holder has spoken. */
  int unconfirmed;

  int notLive;
  int notIndexed;

  /** These are read from the index all the same. */
  int late;

  long oldestFrameMillis;

  /** It is not recorded. */
  transient long leastLiveMark = Long.MAX_VALUE;
}
