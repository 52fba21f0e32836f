package loops;

import baton.Entity;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/**
 * Pays whole teams. Each method takes staff numbers {@code from} up to but not including {@code
 * to}.
 */
public final class Payroll {
  private Payroll() {}

  /** Pays everybody or nobody. The list of payslips grows across every remote call. */
  @Workflow
  public static List<Payslip> run(String prefix, int from, int to, int hours) {
    List<Payslip> payslips = new ArrayList<>();
    for (int number = from; number < to; number++) {
      payslips.add(Entity.get(Employee.class, prefix + number).pay(hours));
    }
    return payslips;
  }

  /** Hires at $20 to $29 an hour. */
  @Workflow
  public static void hire(String prefix, int from, int to) {
    for (int number = from; number < to; number++) {
      new Employee(prefix + number, 2_000 + 100 * (number % 10));
    }
  }

  @Workflow
  public static List<Long> paid(String prefix, int from, int to) {
    List<Long> cents = new ArrayList<>();
    for (int number = from; number < to; number++) {
      cents.add(Entity.get(Employee.class, prefix + number).paidCents());
    }
    return cents;
  }
}
