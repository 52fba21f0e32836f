package tpcc;

import baton.Entity;
import baton.Workflow;

public final class District extends Entity {
  public record Books(long yearCents, int orders) {}

  record Numbered(int orderNumber, int taxBasisPoints) {}

  private final int taxBasisPoints;
  private long yearCents;
  private int nextOrder;

  District(String key, int taxBasisPoints) {
    super(key);
    this.taxBasisPoints = taxBasisPoints;
  }

  Numbered takeOrderNumber() {
    return new Numbered(nextOrder++, taxBasisPoints);
  }

  void receive(long cents) {
    yearCents += cents;
  }

  @Workflow
  public Books books() {
    return new Books(yearCents, nextOrder);
  }
}
