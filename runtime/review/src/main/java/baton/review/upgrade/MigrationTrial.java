package baton.review.upgrade;

import baton.Abort;
import baton.abi.run.MigrationFailed;
import baton.abi.run.Sandbox;
import java.util.Optional;

/** Runs a deploy's migrations on one stored form, exactly as its first use would. */
final class MigrationTrial {
  private MigrationTrial() {}

  /** The obstacle, as a sentence, if there is one. */
  static Optional<String> obstacleIn(Sandbox next, String typeName, String key, byte[] state) {
    try {
      if (next.codecs().dictionary().hasMigrations()) {
        var _ = next.collectionsIn(typeName, key, state);
      }
      return Optional.empty();
    } catch (MigrationFailed failure) {
      return Optional.of(
          "%s/%s cannot be migrated: %s. Mend the migration, or change that entity first."
              .formatted(typeName, key, failure.getMessage()));
    } catch (RuntimeException | Abort unreadable) {
      return Optional.empty(); // The check of its keys says whether that is the deploy's doing.
    }
  }
}
