package baton.workloads.tickets;

import baton.workloads.Call;
import baton.workloads.Dice;
import baton.workloads.Json;
import baton.workloads.Ledger;
import baton.workloads.Phase;
import baton.workloads.Plan;
import baton.workloads.Share;
import baton.workloads.Workload;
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
    CHECKOUT_WITH_LONG
  }

  enum Kind {
    BUY,
    READ,
    CANCEL
  }

  /** What one request is about. Only a cancellation uses {@code earlierIndex}. */
  record Intent(Kind kind, int wallet, Event event, boolean hot, long earlierIndex, Dice dice) {}

  record Row(int section, int firstSeat) {
    IntStream seats() {
      return IntStream.range(firstSeat, firstSeat + Events.SEATS_PER_ORDER);
    }
  }

  private static final int ROWS_IN_VIEW = 250;
  private static final int LONG_CALLS = 1_000;
  private static final int CANCEL_WITHIN_REQUESTS = 100_000;

  final Plan plan;
  final Buyers buyers;
  final Events events;
  private final Style style;
  private final int hotPercent;

  public Tickets(Plan plan, Style style, int usualHotPercent) {
    this.plan = plan;
    this.style = style;
    hotPercent = plan.hotPercentOr(usualHotPercent);
    buyers = new Buyers(plan);
    events = new Events(plan, hotPercent, style);
  }

  @Override
  public String application() {
    return "kestrel";
  }

  @Override
  public List<Phase> setup() {
    List<Phase> phases = new ArrayList<>(events.phases());
    phases.add(buyers.phase());
    return phases;
  }

  Intent intent(long index) {
    Dice dice = plan.dice(index);
    int buyer = dice.below(buyers.count());
    int wallet = buyer * Buyers.MOST_WALLETS + dice.below(Buyers.walletCount(buyer));
    boolean hot = dice.percent(hotPercent);
    Event event = hot ? events.hot(index) : events.cold(index, dice);
    int roll = style == Style.STADIUM ? dice.below(20) : -1;
    if (roll == 0 && index > 0) {
      long earlier = index - dice.between(1, (int) Math.min(index, CANCEL_WITHIN_REQUESTS));
      Intent order = intent(earlier);
      return new Intent(Kind.CANCEL, order.wallet(), order.event(), order.hot(), earlier, dice);
    }
    return new Intent(roll == 1 || roll == 2 ? Kind.READ : Kind.BUY, wallet, event, hot, -1, dice);
  }

  @Override
  public Call request(long index) {
    Intent intent = intent(index);
    String id = plan.requestId(index);
    return switch (intent.kind()) {
      case BUY -> buy(index, id, intent);
      case READ -> new Call(id, "Event", intent.event().key(), "seatsLeft", "[]", intent.hot());
      case CANCEL ->
          new Call(
              id, "Order", plan.requestId(intent.earlierIndex()), "cancel", "[]", intent.hot());
    };
  }

  private Call buy(long index, String id, Intent intent) {
    String method =
        switch (style) {
          case EXPRESS -> "express";
          case PICK -> "pick";
          default -> "checkout";
        };
    String args =
        Json.array(
            buyers.key(intent.wallet() / Buyers.MOST_WALLETS),
            intent.wallet() % Buyers.MOST_WALLETS,
            intent.event().key(),
            style == Style.PICK
                ? seats(chosenRow(index, intent))
                : (Object) Events.SEATS_PER_ORDER);
    return new Call(id, "Checkout", null, method, args, intent.hot());
  }

  /** Rolls the intent's dice, so ask once. */
  Row chosenRow(long index, Intent intent) {
    int rows = intent.event().sections() * Events.ORDERS_PER_SECTION;
    int best = (int) (rows * events.progress(index, intent.hot()));
    int row = (best + intent.dice().below(ROWS_IN_VIEW)) % rows;
    return new Row(
        row / Events.ORDERS_PER_SECTION, row % Events.ORDERS_PER_SECTION * Events.SEATS_PER_ORDER);
  }

  private static List<Json.Raw> seats(Row row) {
    return row.seats()
        .mapToObj(
            seat -> new Json.Raw("{\"section\":" + row.section() + ",\"number\":" + seat + "}"))
        .toList();
  }

  @Override
  public Call companion(long second) {
    if (style != Style.CHECKOUT_WITH_LONG) {
      return null;
    }
    Dice dice = plan.dice(-2 - second);
    List<String> wallets =
        IntStream.range(0, LONG_CALLS)
            .mapToObj(_ -> buyers.walletKey(dice.below(buyers.count()) * Buyers.MOST_WALLETS))
            .toList();
    return Call.of("long-" + plan.tag() + second, "Audit", "balances", Json.array(wallets));
  }

  @Override
  public Call nothing(String id) {
    return Call.of(id, "Audit", "balances", "[[]]");
  }

  @Override
  public String hottestKey(long index) {
    return events.hot(index).key();
  }

  @Override
  public Ledger newLedger(Share share) {
    return new TicketLedger(this, share);
  }
}
