package tpcc;

import baton.Entity;
import java.time.Instant;

/** The record of one payment. */
public final class History extends Entity {
  private final Customer customer;
  private final District district;
  private final Instant paid;
  private final long cents;

  History(String key, Customer customer, District district, Instant paid, long cents) {
    super(key);
    this.customer = customer;
    this.district = district;
    this.paid = paid;
    this.cents = cents;
  }
}
