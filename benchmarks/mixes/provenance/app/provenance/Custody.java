package provenance;

import baton.Entity;

/** The time that one firm had a lot. */
public final class Custody extends Entity {
  record View(Custody previous, String firm, long carbonGrams, int audits, boolean recalled) {}

  private final Custody previous;
  private final String firm;
  private final long carbonGrams;
  private int audits;
  private boolean recalled;

  Custody(String key, Custody previous, String firm, long carbonGrams) {
    super(key);
    this.previous = previous;
    this.firm = firm;
    this.carbonGrams = carbonGrams;
  }

  View view() {
    return new View(previous, firm, carbonGrams, audits, recalled);
  }

  /** Returns the emissions from the origin to here. */
  long audit() {
    long upstream = previous == null ? 0 : previous.audit();
    audits++;
    return upstream + carbonGrams;
  }

  int recall(boolean wanted, int changedSoFar) {
    int changed = changedSoFar + (recalled == wanted ? 0 : 1);
    recalled = wanted;
    return previous == null ? changed : previous.recall(wanted, changed);
  }
}
