import baton.Entity;
import baton.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import kestrel.Checkout;
import kestrel.Event;
import kestrel.Receipt;
import kestrel.Setup;
import kestrel.Wallet;

/** The main job's traffic against objects in hash maps: a warm-up, and then three audited runs. */
public final class PlainCheckouts {
  private static final int RUNS = 3;
  private static final int SEATS = 4;
  private static final int SEATS_IN_A_SECTION = 500;
  private static final int SECTIONS_IN_A_COLD_EVENT = 40;
  private static final int COLD_EVENTS = 2_100;

  private record Sale(String id, String buyer, String event) {}

  private final SplittableRandom random = new SplittableRandom();
  private final Map<String, Receipt> receipts = new HashMap<>();
  private final int buyerCount;
  private final int requestCount;
  private long seatsOffered;

  private PlainCheckouts(int buyerCount, int requestCount) {
    this.buyerCount = buyerCount;
    this.requestCount = requestCount;
  }

  public static void main(String[] arguments) {
    var job = new PlainCheckouts(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
    job.load();
    for (int run = 0; run <= RUNS; run++) {
      System.out.printf("%s: %.0f sold/s%n", run == 0 ? "warm-up" : "run " + run, job.sell());
    }
    job.audit();
    System.out.printf("audit passed; %s buyers, %s requests a run%n", arguments[0], arguments[1]);
  }

  private void load() {
    for (int buyer = 0; buyer < buyerCount; buyer++) {
      long cents = buyer % 20 == 0 ? 0 : 1L << 40;
      List<Long> wallets = buyer % 2 == 0 ? List.of(cents, cents) : List.of(cents, cents, cents);
      Setup.buyer("b" + buyer, wallets, buyer % 100 == 1 ? 0 : Integer.MAX_VALUE);
    }
    int sectionsWanted = Math.ceilDiv((RUNS + 1) * requestCount, SEATS_IN_A_SECTION / SEATS);
    open("hot", sectionsWanted / 3 + 1);
    for (int event = 0; event < COLD_EVENTS; event++) {
      open("e" + event, Math.max(SECTIONS_IN_A_COLD_EVENT, sectionsWanted / COLD_EVENTS));
    }
  }

  private void open(String event, int sections) {
    Setup.event(event, sections);
    Setup.sections(event, 0, sections);
    seatsOffered += (long) sections * SEATS_IN_A_SECTION;
  }

  /** Returns sales a second. The requests are made up before the clock starts. */
  private double sell() {
    Sale[] sales = new Sale[requestCount];
    for (int i = 0; i < sales.length; i++) {
      String event = random.nextInt(100) < 30 ? "hot" : "e" + random.nextInt(COLD_EVENTS);
      String id = Long.toUnsignedString(random.nextLong(), 32);
      sales[i] = new Sale(id, "b" + random.nextInt(buyerCount), event);
    }
    World world = World.current();
    long sold = 0;
    long startNanos = System.nanoTime();
    for (Sale sale : sales) {
      world.beginRequest(sale.id());
      Receipt receipt =
          receipts.computeIfAbsent(
              sale.id(),
              _ -> Checkout.checkout(sale.buyer(), random.nextInt(2), sale.event(), SEATS));
      sold += receipt.declined() == null ? 1 : 0;
    }
    return sold * 1e9 / (System.nanoTime() - startNanos);
  }

  private void audit() {
    long seatsLeft = seatsOffered;
    long centsEarned = 0;
    for (Receipt receipt : receipts.values()) {
      if (receipt.declined() == null) {
        seatsLeft -= SEATS;
        centsEarned += receipt.hold().cents();
      }
    }
    for (int event = -1; event < COLD_EVENTS; event++) {
      String key = event < 0 ? "hot" : "e" + event;
      seatsLeft -= Entity.get(Event.class, key).seatsLeft();
      centsEarned -= Entity.get(Wallet.class, key + ".promoter").balance();
    }
    if (seatsLeft != 0 || centsEarned != 0) {
      throw new AssertionError("off by " + seatsLeft + " seats and " + centsEarned + " cents");
    }
  }
}
