package baton.server;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Damages bytes the ways that disks, networks and strangers do. */
public final class ByteMutations {
  private ByteMutations() {}

  public static byte[] of(byte[] sound, RandomGenerator random) {
    byte[] bytes = sound.clone();
    for (int count = 1 + random.nextInt(3); count > 0 && bytes.length > 0; count--) {
      int at = random.nextInt(bytes.length);
      int length = random.nextInt(Math.min(24, bytes.length - at) + 1);
      switch (random.nextInt(6)) {
        case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bytes[at] = (byte) random.nextInt();
        case 2 -> Arrays.fill(bytes, at, at + length, (byte) -random.nextInt(2));
        case 3 -> bytes = Arrays.copyOf(bytes, at);
        case 4 -> bytes = Arrays.copyOf(bytes, bytes.length + length);
        default -> System.arraycopy(bytes, at, bytes, random.nextInt(at + 1), length);
      }
    }
    return bytes;
  }
}
