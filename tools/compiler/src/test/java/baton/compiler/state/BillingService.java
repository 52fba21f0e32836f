package baton.compiler.state;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One release of a service in which each customer has $100, and a run that charges $25. */
final class BillingService implements Cloneable {
  /** Where a run that waits has the amount. */
  enum Holder {
    VARIABLE,
    LITERAL,
    EFFECT,
    NOTHING
  }

  private static final String SOURCE =
      """
      public class Main {
        @Workflow public static void open(String key) { new Account(key); new Renewal(key).start(); }
        @Workflow public static void signal(Renewal run) { run.isDue = run.isOver; run.isOver = true; }
        @Workflow public static String statement(Account account) { return account.statement(); }
      }
      %1$s record Invoice(String number, List<Long> payments) { %2$s }
      %3$s class Account extends Entity {
        long balance = 100L * %4$d;
        final List<Invoice> invoices = new ArrayList<>();
        Invoice latest;
        Account(String key) { super(key); invoices.add(latest = new Invoice(key, List.of())); }
        %5$s
        long price() { return 25L * %4$d; }
        void renew() { balance -= price(); }
        void book(%6$s) { balance += %7$s; }
        String statement() { return balance / %4$d + " dollars, " + (latest.equals(invoices.getFirst()) ? "one invoice" : "two"); }
      }
      %8$s record Fee(Account payer, long amount) implements Effect<Void> {
        %9$s
        public void onAnswer(Void none) { payer.book(%10$s); }
      }
      class Renewal extends Run<String> {
        boolean isOver, isDue;
        Renewal(String key) { super(key); }
        Account account() { return Entity.get(Account.class, key()); }
        protected String run() {
          await("trial", () -> isOver);
          %11$s
          return "edition %12$d";
        }
        record Due(long due) {}
        %13$s
      }
      """;

  private static final String WAIT = "await(\"due\", () -> isDue);";

  private Holder holder;
  private long unitsInADollar = 1;
  private int edition;
  private int naming;
  private boolean isSwapped;
  private Step account = Step.FIRST;
  private Step fee = Step.FIRST;
  private Step invoice = Step.FIRST;
  private int moveNumber = 1;
  private List<String> movedWaits = List.of();

  /** A class's version, and the migration to it, which is empty once it has been deleted. */
  private record Step(int number, String migration) {
    static final Step FIRST = new Step(1, "");

    Step next(String source) {
      return new Step(number + 1, "@Migration(%d) %s".formatted(number + 1, source));
    }

    Step tidied() {
      return new Step(number, "");
    }

    String mark() {
      return number > 1 && migration.isEmpty() ? "@Migration(%d)".formatted(number) : "";
    }
  }

  static BillingService first(Holder holder) {
    return new BillingService().with(next -> next.holder = holder);
  }

  Holder holder() {
    return holder;
  }

  int edition() {
    return edition;
  }

  BillingService withEdition(int number) {
    return with(next -> next.edition = number);
  }

  BillingService withNewNames() {
    return with(next -> next.naming++);
  }

  BillingService swapped() {
    return with(next -> next.isSwapped = !isSwapped);
  }

  BillingService tidied() {
    return with(
        next -> {
          next.account = account.tidied();
          next.fee = fee.tidied();
          next.invoice = invoice.tidied();
          next.movedWaits = List.of();
        });
  }

  BillingService withInvoices(String payments) {
    String migration =
        "Invoice(String number, List<Long> payments, Migration m) { this(number, %s); }";
    return with(next -> next.invoice = invoice.next(migration.formatted(payments)));
  }

  /** It converts the accounts, and nothing else. */
  BillingService inSmallerUnit() {
    return with(
        next -> {
          next.unitsInADollar *= 10;
          next.account = account.next("void rescale() { balance *= 10; }");
        });
  }

  BillingService converting() {
    return with(
        next ->
            next.fee =
                fee.next(
                    "Fee(Account payer, long amount, Migration m) { this(payer, 10 * amount); }"));
  }

  BillingService moving(List<String> waits) {
    return with(
        next -> {
          next.moveNumber++;
          next.movedWaits = waits;
        });
  }

  String source() {
    return SOURCE.formatted(
        invoice.mark(),
        invoice.migration,
        account.mark(),
        unitsInADollar,
        account.migration,
        inOrder("long credit" + naming, "long debit" + naming),
        "credit%d - debit%1$d".formatted(naming),
        fee.mark(),
        fee.migration,
        inOrder("0", "amount"),
        charging(),
        edition,
        movedWaits.stream().map(this::moveFrom).collect(Collectors.joining("\n")));
  }

  private String charging() {
    return switch (holder) {
      case VARIABLE ->
          "long due = account().price();" + WAIT + "account().book(" + inOrder("0", "due") + ");";
      case LITERAL -> WAIT + "account().book(" + inOrder("0", 25 * unitsInADollar + "L") + ");";
      case EFFECT -> "send(new Fee(account(), account().price()));" + WAIT;
      case NOTHING -> WAIT + "account().renew();";
    };
  }

  private String moveFrom(String wait) {
    return "@Migration(value = %d, from = \"%s\", to = \"%2$s\") ".formatted(moveNumber, wait)
        + (holder == Holder.VARIABLE && wait.equals("due")
            ? "Due fromDue(long due) { return new Due(10 * due); }"
            : "void from_%s() {}".formatted(wait));
  }

  private String inOrder(String credit, String debit) {
    return isSwapped ? debit + ", " + credit : credit + ", " + debit;
  }

  private BillingService with(Consumer<BillingService> edit) {
    try {
      BillingService next = (BillingService) super.clone();
      edit.accept(next);
      return next;
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }
}
