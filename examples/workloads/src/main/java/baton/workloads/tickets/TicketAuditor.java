package baton.workloads.tickets;

import baton.workloads.AuditSums;
import baton.workloads.Auditor;
import baton.workloads.DriverShare;
import baton.workloads.JsonArguments;
import baton.workloads.WorkloadCall;
import baton.workloads.tickets.Events.Event;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks that no seat has two orders, that every acknowledged order exists with its seats, and that
 * the money adds up. Each seat on a receipt has a fingerprint of its order, event and place. Their
 * sum must be found twice: over all the sections, and over the orders. A seat that is on two
 * receipts is in its section only once, so the sums differ.
 *
 * <p>It keeps one bit for each request, since the request can be made again from its index.
 */
final class TicketAuditor implements Auditor {
  private static final String SEATS = "seats held";
  private static final String HOLDERS = "each seat's one order (fingerprint)";
  private static final String ORDERS = "orders";
  private static final String CANCELLED = "orders cancelled";
  private static final String ORDER_SEATS = "each order's seats (fingerprint)";
  private static final String SPENT = "cents out of buyers' wallets";
  private static final String EARNED = "cents in promoters' wallets";
  private static final String EACH_WALLET = "each wallet's balance (fingerprint)";

  private final Tickets tickets;
  private final DriverShare share;
  private final int bulk;

  /** Each thread has a set of its own, so that the driver's lanes share no lock. */
  private final Map<Thread, BitSet> soldByThread = new ConcurrentHashMap<>();

  private final AtomicIntegerArray ordersByEvent;
  private final LongAdder cancellations = new LongAdder();
  private final LongAdder orders = new LongAdder();
  private final LongAdder seatFingerprints = new LongAdder();
  private final LongAdder cents = new LongAdder();
  private final LongAdder walletFingerprints = new LongAdder();

  TicketAuditor(Tickets tickets, DriverShare share) {
    this.tickets = tickets;
    this.share = share;
    bulk = tickets.size.bulk();
    ordersByEvent = new AtomicIntegerArray(tickets.events.all().size());
  }

  @Override
  public boolean committed(long index, WorkloadCall call, JsonNode result) {
    try (JsonParser json = result.traverse()) {
      json.nextToken();
      return committed(index, call, json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean committed(long index, WorkloadCall call, JsonParser result) throws IOException {
    Tickets.Intent intent = tickets.intent(index);
    if (intent.kind() == Tickets.Kind.CANCEL) {
      cancellations.increment();
      pay(intent, -result.getLongValue());
      return false;
    } else if (intent.kind() == Tickets.Kind.READ) {
      result.skipChildren();
      return false;
    }
    ReceiptFields receipt = ReceiptFields.read(result);
    if (receipt.isDeclined) {
      return false;
    }
    long fingerprints = 0;
    if (receipt.hasHold) {
      for (int seat : receipt.seats) {
        fingerprints += fingerprint(call, intent.event(), receipt.section, seat);
      }
      pay(intent, receipt.cents);
    } else {
      Tickets.Row row = tickets.chosenRow(index, intent);
      fingerprints =
          row.seats()
              .mapToLong(seat -> fingerprint(call, intent.event(), row.section(), seat))
              .sum();
      pay(intent, Events.SEATS_PER_ORDER * Events.centsPerSeat(row.section()));
    }
    seatFingerprints.add(fingerprints);
    orders.increment();
    ordersByEvent.incrementAndGet(intent.event().number());
    soldByThread
        .computeIfAbsent(Thread.currentThread(), _ -> new BitSet())
        .set(Math.toIntExact(index / share.count()));
    return true;
  }

  /** No profile with views cancels, so a seat that is on a receipt must never be shown as free. */
  @Override
  public View nextView(long index, long number) {
    Event event = tickets.viewedEvent(index, number);
    int maxSeatsLeft =
        event.sections() * Events.SEATS_PER_SECTION
            - ordersByEvent.get(event.number()) * Events.SEATS_PER_ORDER;
    return new View(
        new WorkloadCall("view", "Event", event.key(), "availability", "[]", true),
        seatsLeft -> seatsLeft >= 0 && seatsLeft <= maxSeatsLeft);
  }

  private void pay(Tickets.Intent intent, long amount) {
    cents.add(amount);
    walletFingerprints.add(amount * (weight(intent.event()) - AuditSums.weight(intent.wallet())));
  }

  @Override
  public Stream<Reading> audit(AuditSums books, LongStream sent) {
    books.promised(ORDERS, orders.sum());
    books.promised(CANCELLED, cancellations.sum());
    books.promised(ORDER_SEATS, seatFingerprints.sum());
    books.promised(SEATS, (orders.sum() - cancellations.sum()) * Events.SEATS_PER_ORDER);
    books.promised(HOLDERS, seatFingerprints.sum());
    books.promised(SPENT, cents.sum());
    books.promised(EARNED, cents.sum());
    books.promised(EACH_WALLET, walletFingerprints.sum());
    List<Event> events =
        tickets.events.all().stream().filter(event -> share.owns(event.number())).toList();
    BitSet sold = new BitSet();
    soldByThread.values().forEach(sold::or);
    BitSet wallets = new BitSet();
    sent.mapToInt(index -> tickets.intent(index).wallet())
        .filter(share::owns)
        .forEach(wallets::set);
    return Stream.of(
            inBulk(sold.stream().boxed()).map(some -> orders(books, some)),
            inBulk(wallets.stream().boxed()).map(some -> wallets(books, some)),
            inBulk(events.stream()).map(some -> promoters(books, some)),
            events.stream().flatMap(event -> sections(books, event)))
        .reduce(Stream::concat)
        .orElseThrow();
  }

  private <T> Stream<List<T>> inBulk(Stream<T> things) {
    return things.gather(Gatherers.windowFixed(bulk));
  }

  private Reading orders(AuditSums books, List<Integer> bits) {
    List<String> ids =
        bits.stream()
            .map(bit -> tickets.size.requestId((long) bit * share.count() + share.index()))
            .toList();
    return new Reading(
        WorkloadCall.of("audit-" + ids.getFirst(), "Audit", "orders", JsonArguments.array(ids)),
        found -> {
          books.found(ORDERS, found.at("/all/count").longValue());
          books.found(ORDER_SEATS, found.at("/all/fingerprint").longValue());
          books.found(CANCELLED, found.at("/cancelled/count").longValue());
          // Sections have rightly forgotten these.
          books.found(HOLDERS, found.at("/cancelled/fingerprint").longValue());
        });
  }

  private Stream<Reading> sections(AuditSums books, Event event) {
    return DriverShare.WHOLE.ranges(
        event.sections(),
        bulk,
        (from, to) ->
            new Reading(
                WorkloadCall.of(
                    "audit-" + event.key() + "." + from,
                    "Audit",
                    "seats",
                    JsonArguments.array(event.key(), from, to)),
                found -> {
                  books.found(SEATS, found.get("count").longValue());
                  books.found(HOLDERS, found.get("fingerprint").longValue());
                }));
  }

  private Reading wallets(AuditSums books, List<Integer> wallets) {
    return new Reading(
        balances(wallets.stream().map(tickets.buyers::walletKey).toList()),
        found -> {
          long spent = 0;
          long fingerprint = 0;
          for (int i = 0; i < wallets.size(); i++) {
            long change = found.get(i).longValue() - Buyers.openingCents(wallets.get(i));
            spent -= change;
            fingerprint += change * AuditSums.weight(wallets.get(i));
          }
          books.found(SPENT, spent);
          books.found(EACH_WALLET, fingerprint);
        });
  }

  private Reading promoters(AuditSums books, List<Event> events) {
    return new Reading(
        balances(events.stream().map(event -> event.key() + ".promoter").toList()),
        found -> {
          for (int i = 0; i < events.size(); i++) {
            books.found(EARNED, found.get(i).longValue());
            books.found(EACH_WALLET, found.get(i).longValue() * weight(events.get(i)));
          }
        });
  }

  private static WorkloadCall balances(List<String> walletKeys) {
    return WorkloadCall.of(
        "audit-" + walletKeys.getFirst(), "Audit", "balances", JsonArguments.array(walletKeys));
  }

  private static long weight(Event event) {
    return AuditSums.weight(-2L - event.number());
  }

  /** Must agree with Kestrel's {@code Audit}, whose classes a driver does not load. */
  private static long fingerprint(WorkloadCall order, Event event, int section, int seat) {
    long mixed = order.id().hashCode() * 0x9E3779B97F4A7C15L + event.key().hashCode();
    mixed =
        (mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L + section * Events.SEATS_PER_SECTION + seat;
    mixed = (mixed ^ mixed >>> 32) * 0x94D049BB133111EBL;
    return mixed ^ mixed >>> 31;
  }
}
