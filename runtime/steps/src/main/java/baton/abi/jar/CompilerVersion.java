package baton.abi.jar;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.release.CompilerRelease;

/**
 * Says which compiler made a jar. Only a jar of the current one is deployed. An earlier one that is
 * deployed already goes on running, so that an upgrade needs no stop. But a jar of 0.2 only replays
 * what it ran, and decodes what it stored.
 */
public final class CompilerVersion {
  /** The jars of 0.2 lack this entry. */
  public static final String RESOURCE = "META-INF/baton/compiler";

  /** The first change to the compiler's output after a release raises this. */
  private static final int CURRENT = 4;

  /**
   * The cluster version that came with {@link #CURRENT}. A deploy needs it, since a worker of an
   * earlier release could not load the jar.
   */
  public static final int CLUSTER_VERSION = 18;

  private CompilerVersion() {}

  public static byte[] toBytes() {
    return new ByteWriter().writeUnsigned(CURRENT).toByteArray();
  }

  /**
   * Whether an earlier compiler made the jar.
   *
   * @throws IllegalArgumentException if a later one did
   */
  public static boolean isEarlier(JarLoader jar) {
    long version = of(jar);
    if (version > CURRENT) {
      throw new IllegalArgumentException("The jar was compiled by a later version of Baton.");
    }
    return version < CURRENT;
  }

  public static CompilerRelease releaseOf(JarLoader jar) {
    return switch (Math.toIntExact(of(jar))) {
      case 0 -> CompilerRelease.V0_2;
      case 1 -> CompilerRelease.V0_3_0;
      case 2 -> CompilerRelease.V0_3_1;
      case 3 -> CompilerRelease.V0_4_0;
      default -> CompilerRelease.V0_4_1;
    };
  }

  private static long of(JarLoader jar) {
    byte[] entry = jar.entry(RESOURCE);
    return entry == null ? 0 : new ByteReader(entry).readUnsigned();
  }
}
