package baton.review;

import baton.review.differential.StoredSample;
import baton.review.upgrade.KeptRuns;
import java.util.BitSet;

/**
 * What a review may ask of the stored entities. Each answer may take long, so it asks only if the
 * answer matters.
 */
public interface StoredState {
  /** Those of the {@link KeptRuns#kindsOfWaitingCode} that any entity holds now. */
  BitSet kindsInUse();

  /** Offers it the stored forms of all entities, or of a part if there are many. */
  void fill(StoredSample sample);

  /** It may also say so for a form that has been overwritten. */
  boolean hasFormOver(long bytes);

  /** For a review that reads no state. It drops no kept code, and has no stored keys to try. */
  static StoredState unread(BitSet storedKinds) {
    return new StoredState() {
      @Override
      public BitSet kindsInUse() {
        return storedKinds;
      }

      @Override
      public void fill(StoredSample sample) {}

      @Override
      public boolean hasFormOver(long bytes) {
        return false;
      }
    };
  }
}
