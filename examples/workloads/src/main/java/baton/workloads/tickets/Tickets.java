package baton.workloads.tickets;

import baton.workloads.Auditor;
import baton.workloads.DriverShare;
import baton.workloads.JsonArguments;
import baton.workloads.SetupPhase;
import baton.workloads.Workload;
import baton.workloads.WorkloadCall;
import baton.workloads.WorkloadRandom;
import baton.workloads.WorkloadSize;
import baton.workloads.tickets.Events.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Random buyers who each want four seats. */
public final class Tickets implements Workload {
  public enum Style {
    CHECKOUT,
    EXPRESS,
    /** A row of four among the best that are left, which others may have just taken. */
    PICK,
    /** Hot events are small and sell out. A tenth of the requests read, and a twentieth cancel. */
    STADIUM,
    /** Beside the checkouts, one workflow a second reads a thousand wallets. */
    CHECKOUT_WITH_LONG,
    /** For each checkout, five visitors ask how many seats one of a hundred events has left. */
    READ_STORM
  }

  enum Kind {
    BUY,
    READ,
    CANCEL
  }

  /** What one request is about. Only a cancellation uses {@code earlierIndex}. */
  record Intent(
      Kind kind, int wallet, Event event, boolean hot, long earlierIndex, WorkloadRandom random) {}

  record Row(int section, int firstSeat) {
    IntStream seats() {
      return IntStream.range(firstSeat, firstSeat + Events.SEATS_PER_ORDER);
    }
  }

  private static final int ROWS_IN_VIEW = 250;
  private static final int LONG_CALLS = 1_000;
  private static final int VIEWS_FOR_A_CHECKOUT = 5;
  private static final int PAGE_COUNT = 100;
  private static final int CANCEL_WITHIN_REQUESTS = 100_000;

  final WorkloadSize size;
  final Buyers buyers;
  final Events events;
  private final Style style;
  private final int hotPercent;

  public Tickets(WorkloadSize size, Style style, int usualHotPercent) {
    this.size = size;
    this.style = style;
    hotPercent = size.hotPercentOr(usualHotPercent);
    buyers = new Buyers(size);
    events = new Events(size, hotPercent, style);
  }

  @Override
  public String application() {
    return "kestrel";
  }

  @Override
  public List<SetupPhase> setup() {
    List<SetupPhase> phases = new ArrayList<>(events.phases());
    phases.add(buyers.phase());
    return phases;
  }

  Intent intent(long index) {
    WorkloadRandom random = size.random(index);
    int buyer = random.below(buyers.count());
    int wallet = buyer * Buyers.MAX_WALLETS + random.below(Buyers.walletCount(buyer));
    boolean hot = random.percent(hotPercent);
    Event event = hot ? events.hot(index) : events.cold(index, random);
    int roll = style == Style.STADIUM ? random.below(20) : -1;
    if (roll == 0 && index > 0) {
      long earlier = index - random.between(1, (int) Math.min(index, CANCEL_WITHIN_REQUESTS));
      Intent order = intent(earlier);
      return new Intent(Kind.CANCEL, order.wallet(), order.event(), order.hot(), earlier, random);
    }
    return new Intent(
        roll == 1 || roll == 2 ? Kind.READ : Kind.BUY, wallet, event, hot, -1, random);
  }

  @Override
  public WorkloadCall request(long index) {
    Intent intent = intent(index);
    String id = size.requestId(index);
    return switch (intent.kind()) {
      case BUY -> buy(index, id, intent);
      case READ ->
          new WorkloadCall(id, "Event", intent.event().key(), "seatsLeft", "[]", intent.hot());
      case CANCEL ->
          new WorkloadCall(
              id, "Order", size.requestId(intent.earlierIndex()), "cancel", "[]", intent.hot());
    };
  }

  private WorkloadCall buy(long index, String id, Intent intent) {
    String method =
        switch (style) {
          case EXPRESS -> "express";
          case PICK -> "pick";
          default -> "checkout";
        };
    String args =
        JsonArguments.array(
            buyers.key(intent.wallet() / Buyers.MAX_WALLETS),
            intent.wallet() % Buyers.MAX_WALLETS,
            intent.event().key(),
            style == Style.PICK
                ? seats(chosenRow(index, intent))
                : (Object) Events.SEATS_PER_ORDER);
    return new WorkloadCall(id, "Checkout", null, method, args, intent.hot());
  }

  /** Rolls the intent's dice, so ask once. */
  Row chosenRow(long index, Intent intent) {
    int rows = intent.event().sections() * Events.ORDERS_PER_SECTION;
    int best = (int) (rows * events.progress(index, intent.hot()));
    int row = (best + intent.random().below(ROWS_IN_VIEW)) % rows;
    return new Row(
        row / Events.ORDERS_PER_SECTION, row % Events.ORDERS_PER_SECTION * Events.SEATS_PER_ORDER);
  }

  private static List<JsonArguments.Raw> seats(Row row) {
    return row.seats()
        .mapToObj(
            seat ->
                new JsonArguments.Raw(
                    "{\"section\":" + row.section() + ",\"number\":" + seat + "}"))
        .toList();
  }

  @Override
  public int viewsForARequest() {
    return style == Style.READ_STORM ? VIEWS_FOR_A_CHECKOUT : 0;
  }

  /** The hot event has the same share of the views as of the checkouts. */
  Event viewedEvent(long index, long number) {
    WorkloadRandom random = size.random(number);
    return random.percent(hotPercent)
        ? events.hot(index)
        : events.coldAmong(PAGE_COUNT - 1, index, random);
  }

  @Override
  public WorkloadCall companion(long second) {
    if (style != Style.CHECKOUT_WITH_LONG) {
      return null;
    }
    WorkloadRandom random = size.random(-2 - second);
    List<String> wallets =
        IntStream.range(0, LONG_CALLS)
            .mapToObj(_ -> buyers.walletKey(random.below(buyers.count()) * Buyers.MAX_WALLETS))
            .toList();
    return WorkloadCall.of(
        "long-" + size.tag() + second, "Audit", "balances", JsonArguments.array(wallets));
  }

  @Override
  public WorkloadCall nothing(String id) {
    return WorkloadCall.of(id, "Audit", "balances", "[[]]");
  }

  @Override
  public String hottestKey(long index) {
    return events.hot(index).key();
  }

  @Override
  public Auditor newAuditor(DriverShare share) {
    return new TicketAuditor(this, share);
  }
}
