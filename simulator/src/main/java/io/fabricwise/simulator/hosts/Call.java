package io.fabricwise.simulator.hosts;

/** A kind of message that one share sends another, and its reply. */
public record Call<Q, R>(String name, Codec<Q> request, Codec<R> reply) {
  /** Stands for no request, or no reply. */
  public enum Nothing {
    NOTHING
  }

  /** A call whose reply says only that it is done. */
  public static <Q> Call<Q, Nothing> order(String name, Codec<Q> request) {
    return new Call<>(name, request, Codec.NOTHING);
  }

  /** A call that takes no argument. */
  public static <R> Call<Nothing, R> query(String name, Codec<R> reply) {
    return new Call<>(name, Codec.NOTHING, reply);
  }
}
