package baton.engine.cluster.wire;

import java.util.ArrayDeque;
import java.util.List;

/**
 * Keeps the messages that have overtaken the roster of their generation. The roster comes down the
 * tree, but a message through a hub does not, and to drop one would end that generation.
 */
public final class EarlyMessages {
  /** No batch runs before every member has the roster, so each sends only a few small ones. */
  private static final int MAX_KEPT = 8_192;

  private final ArrayDeque<PeerMessage.Numbered> kept = new ArrayDeque<>();

  public void keep(PeerMessage.Numbered peerMessage) {
    if (kept.size() == MAX_KEPT) {
      kept.remove();
    }
    kept.add(peerMessage);
  }

  /** Returns those of that generation in their order, and keeps only those of later ones. */
  public List<PeerMessage.Numbered> take(long generation) {
    List<PeerMessage.Numbered> taken =
        kept.stream().filter(peerMessage -> peerMessage.generation() == generation).toList();
    kept.removeIf(peerMessage -> peerMessage.generation() <= generation);
    return taken;
  }
}
