package baton.steps;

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
  private long v0;
  private long v1;
  private long v2;
  private long v3;

  public RequestRandom(Facts facts, String requestId, long draws) {
    this.facts = facts;
    this.draws = draws;
    begin();
    long word = 0;
    for (int i = 0; i < requestId.length(); i++) {
      word = word << Character.SIZE | requestId.charAt(i);
      if ((i + 1) % CHARACTERS_IN_A_WORD == 0) {
        absorb(word);
      }
    }
    absorb(word);
    streamName = finish(-1L - requestId.length());
  }

  /** A keyed hash of the request ID. It says nothing about the numbers that are drawn. */
  public long streamName() {
    return streamName;
  }

  @Override
  public long nextLong() {
    begin();
    absorb(streamName);
    absorb(draws++);
    return finish(16L << 56);
  }

  private void begin() {
    v0 = facts.seedLow() ^ 0x736f6d6570736575L;
    v1 = facts.seedHigh() ^ 0x646f72616e646f6dL;
    v2 = facts.seedLow() ^ 0x6c7967656e657261L;
    v3 = facts.seedHigh() ^ 0x7465646279746573L;
  }

  private long finish(long lastWord) {
    absorb(lastWord);
    v2 ^= 0xFF;
    mix(4);
    return v0 ^ v1 ^ v2 ^ v3;
  }

  private void absorb(long word) {
    v3 ^= word;
    mix(2);
    v0 ^= word;
  }

  private void mix(int rounds) {
    for (int round = 0; round < rounds; round++) {
      v0 += v1;
      v1 = Long.rotateLeft(v1, 13) ^ v0;
      v0 = Long.rotateLeft(v0, 32);
      v2 += v3;
      v3 = Long.rotateLeft(v3, 16) ^ v2;
      v0 += v3;
      v3 = Long.rotateLeft(v3, 21) ^ v0;
      v2 += v1;
      v1 = Long.rotateLeft(v1, 17) ^ v2;
      v2 = Long.rotateLeft(v2, 32);
    }
  }
}
