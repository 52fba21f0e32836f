package baton.review.upgrade;

import baton.Abort;
import baton.abi.run.MigrationFailed;
import baton.abi.run.Sandbox;
import java.util.Optional;

/**
 * Runs a deploy's migrations on one stored form, exactly as its first use would. Their own limits
 * are fixed, so the result is also held against the size that the cluster allows.
 */
record MigrationTrial(Sandbox was, Sandbox now, int valueBytes) {
  /** The obstacle, as a sentence, if there is one. */
  Optional<String> obstacleIn(String typeName, String key, byte[] state) {
    try {
      long sizeBytes =
          now.codecs().dictionary().hasMigrations() ? now.sizeOf(typeName, key, state) : 0;
      return sizeBytes > valueBytes && was.sizeOf(typeName, key, state) <= valueBytes
          ? Optional.of(
              "%s/%s would have %d bytes once it is migrated, and valueBytes is %d. Raise that setting, or make the entity smaller first."
                  .formatted(typeName, key, sizeBytes, valueBytes))
          : Optional.empty();
    } catch (MigrationFailed failure) {
      return Optional.of(
          "%s/%s cannot be migrated: %s. Mend the migration, or change that entity first."
              .formatted(typeName, key, failure.getMessage()));
    } catch (RuntimeException | Abort unreadable) {
      return Optional.empty(); // The check of its keys says whether that is the deploy's doing.
    }
  }
}
