package baton.steps;

import java.util.random.RandomGenerator;

/**
 * A transaction's random numbers: SipHash-2-4 of its position and the number of the draw, keyed by
 * the batch's secret seed. Its whole state is the count of draws, which is cheap to send along.
 */
public final class RequestRandom implements RandomGenerator {
  private final Facts facts;
  private long draws;
  private long v0;
  private long v1;
  private long v2;
  private long v3;

  public RequestRandom(Facts facts, long draws) {
    this.facts = facts;
    this.draws = draws;
  }

  public long draws() {
    return draws;
  }

  @Override
  public long nextLong() {
    v0 = facts.seedLow() ^ 0x736f6d6570736575L;
    v1 = facts.seedHigh() ^ 0x646f72616e646f6dL;
    v2 = facts.seedLow() ^ 0x6c7967656e657261L;
    v3 = facts.seedHigh() ^ 0x7465646279746573L;
    absorb(facts.position());
    absorb(draws++);
    absorb(16L << 56);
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
