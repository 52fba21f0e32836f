package tpcc;

import baton.Entity;
import baton.Workflow;

public final class Warehouse extends Entity {
  private final int taxBasisPoints;
  private long yearCents;

  Warehouse(String key, int taxBasisPoints) {
    super(key);
    this.taxBasisPoints = taxBasisPoints;
  }

  int taxBasisPoints() {
    return taxBasisPoints;
  }

  void receive(long cents) {
    yearCents += cents;
  }

  @Workflow
  public long yearCents() {
    return yearCents;
  }
}
