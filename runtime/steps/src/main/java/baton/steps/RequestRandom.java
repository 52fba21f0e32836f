package baton.steps;

import baton.steps.bytes.SipHash;
import java.util.random.RandomGenerator;

/**
 * A transaction's random numbers: SipHash-2-4 of its request ID and the number of the draw, keyed
 * by the logged secret seed. They do not depend on the position, so keys that are drawn at random
 * can be found before the request has its final place. The count of draws is all the state that
 * must travel with a continuation.
 */
public final class RequestRandom implements RandomGenerator {
  private static final int CHARACTERS_IN_A_WORD = 4;

  private final Facts facts;
  private final long streamName;
  private long draws;

  public RequestRandom(Facts facts, String requestId, long draws) {
    this.facts = facts;
    this.draws = draws;
    SipHash hash = new SipHash(facts.seedLow(), facts.seedHigh());
    long word = 0;
    for (int i = 0; i < requestId.length(); i++) {
      word = word << Character.SIZE | requestId.charAt(i);
      if ((i + 1) % CHARACTERS_IN_A_WORD == 0) {
        hash.absorb(word);
      }
    }
    hash.absorb(word);
    streamName = hash.finish(-1L - requestId.length());
  }

  /** A keyed hash of the request ID. It says nothing about the numbers that are drawn. */
  public long streamName() {
    return streamName;
  }

  @Override
  public long nextLong() {
    SipHash hash = new SipHash(facts.seedLow(), facts.seedHigh());
    hash.absorb(streamName);
    hash.absorb(draws++);
    return hash.finish(16L << 56);
  }
}
