package loops;

import baton.Entity;

public final class Employee extends Entity {
  private final long centsPerHour;
  private long paidCents;

  Employee(String key, long centsPerHour) {
    super(key);
    this.centsPerHour = centsPerHour;
  }

  Payslip pay(int hours) {
    long cents = hours * centsPerHour;
    paidCents += cents;
    return new Payslip(key(), cents);
  }

  long paidCents() {
    return paidCents;
  }
}
