package baton.abi.jar;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * Says which compiler made a jar. Only a jar of the current one runs new requests or is deployed,
 * so a fix in the compiler reaches every cluster. An older jar still replays what it ran, and
 * decodes what it stored.
 */
public final class CompilerVersion {
  /** The jars of 0.2 lack this entry. */
  public static final String RESOURCE = "META-INF/baton/compiler";

  /** The first change to the compiler's output after a release raises this. */
  private static final int CURRENT = 1;

  private CompilerVersion() {}

  public static byte[] toBytes() {
    return new ByteWriter().writeUnsigned(CURRENT).toByteArray();
  }

  /**
   * Whether an earlier compiler made the jar.
   *
   * @throws IllegalArgumentException if a later one did
   */
  public static boolean isOutdated(JarLoader jar) {
    byte[] entry = jar.entry(RESOURCE);
    long version = entry == null ? 0 : new ByteReader(entry).readUnsigned();
    if (version > CURRENT) {
      throw new IllegalArgumentException("The jar was compiled by a later version of Baton.");
    }
    return version < CURRENT;
  }
}
