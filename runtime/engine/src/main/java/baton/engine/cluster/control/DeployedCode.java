package baton.engine.cluster.control;

import baton.engine.cluster.format.BlobRef;
import baton.steps.bytes.Tag;
import java.util.List;
import java.util.stream.Stream;

/**
 * A compiled application in the log.
 *
 * @param hash of the code as it was given and, if the deploy amended it, as it was logged
 * @param storedKindCount how many kinds had been stored when its deploy was reviewed. They only
 *     grow, so the review still holds at a snapshot with as many.
 * @param ancestors all that deploys have replaced, oldest first. Only they can read a late retry,
 *     and new code must be able to read what any of them stored.
 */
public record DeployedCode(
    @Tag(1) BlobRef blobRef,
    @Tag(2) String hash,
    @Tag(3) int storedKindCount,
    @Tag(4) List<Ancestor> ancestors) {
  private static final char AMENDED = '+';

  /** Code that ran up to that position. */
  public record Ancestor(@Tag(1) BlobRef blobRef, @Tag(2) long endPosition) {}

  public DeployedCode(BlobRef blobRef, String hash, int storedKindCount) {
    this(blobRef, hash, storedKindCount, List.of());
  }

  public static String joinHashes(String given, String logged) {
    return given.equals(logged) ? given : given + AMENDED + logged;
  }

  /** The hash of the code as it was given. */
  public String givenHash() {
    int end = hash.indexOf(AMENDED);
    return end < 0 ? hash : hash.substring(0, end);
  }

  /**
   * What is deployed once {@code next} has replaced this code at that position. This code becomes
   * its last ancestor.
   */
  public DeployedCode replacedBy(DeployedCode next, long position) {
    if (next.hash.equals(hash)) {
      return this;
    }
    List<Ancestor> all =
        Stream.concat(ancestors.stream(), Stream.of(new Ancestor(blobRef, position))).toList();
    return new DeployedCode(next.blobRef, next.hash, next.storedKindCount, all);
  }

  /** The code that ran that position, and then each one before it. */
  public List<BlobRef> lineageAt(long position) {
    long endedCount = ancestors.stream().filter(old -> old.endPosition() <= position).count();
    return Stream.concat(ancestors.stream().map(Ancestor::blobRef), Stream.of(blobRef))
        .limit(endedCount + 1)
        .toList()
        .reversed();
  }
}
