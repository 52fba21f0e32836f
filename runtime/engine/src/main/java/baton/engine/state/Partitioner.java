package baton.engine.state;

import baton.steps.bytes.SipHash;
import baton.steps.bytes.Tag;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Says which partition a key belongs to. Callers choose keys, so the hash has a secret, without
 * which nobody can aim many keys at one worker. Stored data depends on the result, so a cluster and
 * all that are restored from it keep the partitioner that it was founded with.
 *
 * <p>Only a look-up by name needs it. An encoded key carries its partition, and so does every form
 * in which changes are stored or sent, unless {@link #UNKEYED} would give the same.
 *
 * @param secret zero only for {@link #UNKEYED}
 */
public record Partitioner(@Tag(1) long secret) {
  /** Mixes {@link String#hashCode}. Clusters that were founded before version 17 have it. */
  public static final Partitioner UNKEYED = new Partitioner(0);

  /** Sets this use of a cluster's secret apart from the fingerprints of requests. */
  private static final long PURPOSE = 0x7061_7274_6974_696FL;

  /** The secret is the cluster's, and cannot be worked out from the partitioner's own. */
  public static Partitioner keyedBy(long clusterSecret) {
    return new Partitioner(new SipHash(clusterSecret, PURPOSE).finish(0) | 1);
  }

  /**
   * The class plays no part, so entities that share a key, and the record of a request with that
   * ID, are always on one worker.
   */
  public int partitionOf(String key) {
    return secret == 0 ? unkeyed(key.hashCode()) : (int) keyed(key) & (Partitions.COUNT - 1);
  }

  /** It leaves the secret out, since snapshots are printed. */
  @Override
  public String toString() {
    return secret == 0 ? "the unkeyed partitioner" : "a keyed partitioner";
  }

  /** What {@link #UNKEYED} gives for a key in Latin-1. */
  static int unkeyed(byte[] bytes, int from, int length) {
    return unkeyed(extendHash(0, bytes, from, length));
  }

  /** What it gives for a key with that {@link String#hashCode}. */
  static int unkeyed(int hashCode) {
    return HashCommon.murmurHash3(hashCode) & (Partitions.COUNT - 1);
  }

  /** {@link String#hashCode} of a text with that hash, followed by these characters. */
  static int extendHash(int hash, byte[] bytes, int from, int length) {
    int extended = hash;
    for (int at = from; at < from + length; at++) {
      extended = 31 * extended + (bytes[at] & 0xFF);
    }
    return extended;
  }

  /** The usual key, of under 255 characters of Latin-1, is hashed eight characters at a time. */
  private long keyed(String key) {
    SipHash hash = new SipHash(secret, PURPOSE);
    int length = key.length();
    int allBits = 0;
    long word = 0;
    int at = 0;
    for (; at + Long.BYTES <= length; at += Long.BYTES) {
      for (int i = 0; i < Long.BYTES; i++) {
        char next = key.charAt(at + i);
        allBits |= next;
        word = word << Byte.SIZE | (next & 0xFF);
      }
      hash.absorb(word);
    }
    for (word = 0; at < length; at++) {
      char next = key.charAt(at);
      allBits |= next;
      word = word << Byte.SIZE | (next & 0xFF);
    }
    if (allBits <= 0xFF && length < 0xFF) {
      return hash.finish((long) length << 56 | word);
    }
    for (at = 0; at < length; at++) {
      hash.absorb(key.charAt(at));
    }
    return hash.finish(0xFFL << 56 | length);
  }
}
