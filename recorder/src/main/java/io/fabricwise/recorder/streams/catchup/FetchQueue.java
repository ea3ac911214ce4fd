package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.recorder.streams.catchup.Ledger.Role;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;

/** Streams that are wanted of one peer, and the one fetch that is out for them. */
final class FetchQueue {
  static final int MOST_STREAMS = 1024;
  static final long TIMEOUT = SECOND;

  final String peer;
  final Lane lane;
  final boolean urgent;
  final boolean beside;

  /** What this node is to the shards of these streams. */
  final Role role;

  /** The lane's, unless the shards are moving here. */
  final Pace pace;

  final LinkedHashMap<StreamId, Goal> wanted = new LinkedHashMap<>();
  final Set<StreamId> asked = new HashSet<>();

  /** Owed since the fetch was sent, so its reply may be older than the debt. */
  final Set<StreamId> owedSince = new HashSet<>();

  /** Their shards have changed since the fetch was sent, so its reply does not count for them. */
  final Set<StreamId> outdated = new HashSet<>();

  /** The reply was written under a map that has yet to come here. */
  boolean overtaken;

  /** How many to ask for. Far behind, a few fill a reply, and naming more is wasted work. */
  int streams = MOST_STREAMS;

  /** Not after damaged blocks: to send plain entries, the peer must find the damage itself. */
  boolean takesSealed = true;

  boolean gotSealed;
  final Patience patience = new Patience(TIMEOUT);
  final PieceSize piece = new PieceSize();
  long fetchId;
  long sentAt;
  int askedBytes;
  int lastBytes;
  long lastMicros;
  long notBefore = Long.MIN_VALUE;

  /** What the last fetch brought, which the pace has to allow for before the next. */
  int pacedBytes;

  /** Replies that have been taken. One may be synced while the next is fetched. */
  int unsynced;

  FetchQueue(String peer, Lane lane, boolean urgent, boolean beside, Role role, Pace pace) {
    this.pace = pace;
    this.role = role;
    this.beside = beside;
    this.peer = peer;
    this.lane = lane;
    this.urgent = urgent;
  }
}
