package tpcc;

import baton.Entity;

public final class Customer extends Entity {
  private static final int NOTES_LENGTH = 500;

  private final int discountBasisPoints;
  private final boolean badCredit;
  private long balanceCents;
  private long yearCents;
  private int payments;
  private String notes = "";

  Customer(String key, int discountBasisPoints, boolean badCredit) {
    super(key);
    this.discountBasisPoints = discountBasisPoints;
    this.badCredit = badCredit;
  }

  int discountBasisPoints() {
    return discountBasisPoints;
  }

  /** Takes a payment and returns the new balance. */
  long pay(String districtId, long cents) {
    balanceCents -= cents;
    yearCents += cents;
    payments++;
    if (badCredit) {
      String longer = payments + " " + districtId + " " + cents + ";" + notes;
      notes = longer.substring(0, Math.min(longer.length(), NOTES_LENGTH));
    }
    return balanceCents;
  }

  long yearCents() {
    return yearCents;
  }
}
