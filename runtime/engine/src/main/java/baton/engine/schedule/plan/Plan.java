package baton.engine.schedule.plan;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * What happens to each transaction of a batch after reconnaissance. It stands (its first run is
 * final), runs again in some host's huddle, is answered without running, or is struck from the
 * batch.
 */
public final class Plan {
  // A fate that is not negative is the worker that hosts the transaction's huddle.
  static final int COMMITS = -1;
  static final int ABORTS = -2;
  static final int ANSWERED = -3;
  private static final int FIRST_STRIKE = -4;

  private final int[] fates;

  Plan(int[] fates) {
    this.fates = fates;
  }

  public static Plan readFrom(ByteReader in, int transactionCount) {
    int[] fates = new int[transactionCount];
    for (int i = 0; i < fates.length; i++) {
      fates[i] = (int) in.readSigned();
    }
    return new Plan(fates);
  }

  public ByteWriter encode() {
    ByteWriter out = new ByteWriter(fates.length + 16);
    for (int fate : fates) {
      out.writeSigned(fate);
    }
    return out;
  }

  static int fateOf(Strike strike) {
    return FIRST_STRIKE - strike.ordinal();
  }

  /** Whether it conflicted with nobody, so that its run as continuations is the real one. */
  public boolean stands(int transaction) {
    return fates[transaction] == COMMITS || fates[transaction] == ABORTS;
  }

  /** Whether it stands and did not abort, so that what it wrote on its way stays. */
  public boolean keepsWrites(int transaction) {
    return fates[transaction] == COMMITS;
  }

  public boolean isHuddled(int transaction) {
    return fates[transaction] >= 0;
  }

  /** Only for one that is huddled. */
  public int hostOf(int transaction) {
    return fates[transaction];
  }

  /** Null unless it is struck. */
  public Strike strikeOf(int transaction) {
    int fate = fates[transaction];
    return fate <= FIRST_STRIKE ? Strike.withOrdinal(FIRST_STRIKE - fate) : null;
  }

  public boolean hasHuddles() {
    for (int fate : fates) {
      if (fate >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Strikes one that stood, because a huddle has created a key that it found absent. */
  public void overrule(int transaction) {
    fates[transaction] = fateOf(Strike.WRONG_ASSUMPTION);
  }

  /** Strikes that one and all that follow it in its huddle. */
  public void strikeRestOfHuddle(int first) {
    int host = fates[first];
    for (int transaction = first; transaction < fates.length; transaction++) {
      fates[transaction] =
          fates[transaction] == host ? fateOf(Strike.COLLATERAL) : fates[transaction];
    }
  }

  /** In words, for a trace. */
  public String describe(int transaction) {
    if (isHuddled(transaction)) {
      return "huddles on worker " + hostOf(transaction);
    } else if (strikeOf(transaction) != null) {
      return "is struck (" + strikeOf(transaction) + ")";
    }
    return stands(transaction) ? "stands" : "is answered without running";
  }
}
