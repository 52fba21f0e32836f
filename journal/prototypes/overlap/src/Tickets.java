import java.util.*;
import java.util.stream.*;

/** The mixes checkout and onsale, ported because gen.py is too slow for a million requests a second. */
final class Tickets extends Generated {
  private static final int SECTIONS = 40;
  private final int buyers, events, hotSections;
  private final boolean isMixed;

  Tickets(Options options) {
    super(options);
    double sections = options.count * 4 * 1.25 / 500, hotShare = options.hotPercent / 100.0;
    isMixed = options.workload.equals("onsale");
    buyers = (int) Math.max(200, options.count / 4);
    hotSections = SECTIONS + (int) Math.ceil(sections * hotShare);
    events = 1 + Math.max(2, (int) Math.ceil(sections * (1 - hotShare) / SECTIONS));
  }

  Stream<Call> opening() {
    return mine(events + buyers).mapToObj(n -> n < events ? openEvent(name(n), sections(n)) : openBuyer(n - events));
  }

  Stream<Call> seating() {
    return mine(events).boxed().flatMap(n -> openSections(name(n), sections(n)));
  }

  Stream<Call> readBack() {
    return Stream.concat(mine(events).boxed().flatMap(n -> readEvent(name(n), sections(n))),
        mine(buyers).boxed().flatMap(n -> readBuyer("b" + n, wallets(n))));
  }

  Call load() {
    int event = random.nextInt(100) < options.hotPercent ? 0 : random.nextInt(1, events);
    int buyer = random.nextInt(buyers), wallet = random.nextInt(wallets(buyer));
    String who = "\"b" + buyer + "\"," + wallet + ",\"" + name(event) + "\",";
    int roll = isMixed && !purchases.isEmpty() ? random.nextInt(100) : 0;
    if (roll < 90) return purchase(roll < 80 ? "checkout" : "express", who + 4);
    if (roll < 95) {
      StringJoiner seats = new StringJoiner(",", "[", "]");
      for (int left = random.nextInt(1, 5); left > 0; left--) seats.add(seat(random.nextInt(sections(event)), random.nextInt(500)));
      return purchase("pick", who + seats);
    }
    if (roll < 98) return call("Wallet", random.nextInt(5) == 0 ? name(event) + ".promoter" : "b" + buyer + "." + wallet, "balance", "");
    return cancel(serial);
  }

  private Call openBuyer(int buyer) {
    int[] balances = new int[wallets(buyer)];
    Arrays.setAll(balances, _ -> random.nextInt(20) == 0 ? 0 : random.nextInt(200_000, 1_000_001));
    return call("Setup", null, "buyer", "\"b" + buyer + "\"," + Arrays.toString(balances) + "," + (random.nextInt(100) == 0 ? 0 : 40));
  }

  private int sections(int event) {
    return event == 0 ? hotSections : SECTIONS;
  }

  private static int wallets(int buyer) {
    return 2 + buyer % 2;
  }

  private String name(int event) {
    return event == 0 ? "hot" + options.seed : "e" + event;
  }
}
