package io.fabricwise.adapters.openflow;

/** One entry of a flow table. */
record Flow(Key key, long cookie, Effect effect) {
  /** A switch holds one flow for each of these. */
  record Key(int table, int priority, Match match) {
    @Override
    public String toString() {
      return "table=%d,priority=%d,%s".formatted(table, priority, match);
    }
  }

  boolean isLike(Flow other) {
    return key.equals(other.key) && cookie == other.cookie && effect.isLike(other.effect);
  }

  String cookieText() {
    return "0x" + Long.toHexString(cookie);
  }
}
