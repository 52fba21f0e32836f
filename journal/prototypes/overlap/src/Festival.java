import java.util.*;
import java.util.function.LongSupplier;
import java.util.stream.*;

/** The mix festival, ported. The whole cluster's count of calls says which shows are on sale. */
final class Festival extends Generated {
  private static final int FRINGE_SECTIONS = 4;
  private static final int[] SHARES = {28, 18, 14, 10};
  private static final double[] ON_SALE_FOR = {1.0, 0.85, 0.7, 0.55};
  private static final int[] PARTIES = {1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 3, 3, 4, 4, 4, 4, 5, 6, 7, 8};
  private static final int[] RESELLERS = IntStream.range(0, 10).flatMap(n -> IntStream.range(0, 20 / (n + 1)).map(_ -> n)).toArray();

  private record Event(String name, int sections) {}

  private final LongSupplier clusterCalls;
  private final List<Event> events = new ArrayList<>();
  private final int window, fans, fringe;

  Festival(Options options, LongSupplier clusterCalls) {
    super(options);
    this.clusterCalls = clusterCalls;
    window = Math.clamp(options.count / 2, 4, 100_000);
    fans = (int) Math.max(200, options.count / 16);
    fringe = (int) Math.max(2, options.count / 1500);
    for (int n = 0; n < fringe; n++) events.add(new Event("fringe" + n, FRINGE_SECTIONS));
    for (int stage = 0; stage < SHARES.length; stage++) {
      for (int turn = 0; turn <= options.count / (window * ON_SALE_FOR[stage]); turn++) {
        events.add(new Event("stage" + stage + "-" + turn, sections(stage)));
      }
    }
  }

  Stream<Call> opening() {
    long count = options.count;
    return Stream.concat(myEvents().map(event -> openEvent(event.name, event.sections)), mine(fans + 10).mapToObj(n ->
        call("Setup", null, "buyer", n < fans ? "\"fan" + n + "\",[" + balance() + "," + balance() + "],80"
            : "\"reseller" + (n - fans) + "\",[" + count * 5_000 + "," + count * 500 + "]," + count)));
  }

  Stream<Call> seating() {
    return myEvents().flatMap(event -> openSections(event.name, event.sections));
  }

  Stream<Call> readBack() {
    return Stream.concat(myEvents().flatMap(event -> readEvent(event.name, event.sections)),
        mine(fans + 10).boxed().flatMap(n -> readBuyer(n < fans ? "fan" + n : "reseller" + (n - fans), 2)));
  }

  Call load() {
    double tick = Math.min(options.count - 1, clusterCalls.getAsLong());
    int stage = 0;
    for (int share = random.nextInt(100); stage < SHARES.length && share >= SHARES[stage]; stage++) share -= SHARES[stage];
    double turn = stage == SHARES.length ? tick / options.count / 2 : tick / window / ON_SALE_FOR[stage];
    String event = stage == SHARES.length ? "fringe" + random.nextInt(fringe) : "stage" + stage + "-" + (int) turn;
    boolean resells = random.nextDouble() < 0.15;
    String buyer = resells ? "reseller" + RESELLERS[random.nextInt(RESELLERS.length)] : "fan" + random.nextInt(fans);
    int wallet = random.nextInt(2), party = resells ? random.nextInt(4, 9) : PARTIES[random.nextInt(PARTIES.length)];
    String who = "\"" + buyer + "\"," + wallet + ",\"" + event + "\",";
    double roll = purchases.isEmpty() ? 0 : random.nextDouble();
    if (roll < 0.70) return purchase(roll < 0.50 ? "checkout" : "express", who + party);
    if (roll < 0.82) {
      int sections = sections(stage), first = random.nextInt(60);
      int section = Math.min(sections - 1, (int) (turn % 1 / 0.8 * sections + 1 + random.nextExponential() / 0.4));
      StringJoiner seats = new StringJoiner(",", "[", "]");
      for (int n = 0; n < party; n++) seats.add(seat(section, first + n));
      return purchase("pick", who + seats);
    }
    if (roll < 0.88) return cancel(roll < 0.85 ? serial : Math.ceilDiv(610, options.size)); // About the last 500 purchases.
    if (roll < 0.95) return call("Event", event, "seatsLeft", "");
    if (roll < 0.98) return call("Wallet", roll < 0.965 ? event + ".promoter" : buyer + "." + wallet, "balance", "");
    return roll < 0.998 ? call("Buyer", buyer, "view", "") : call("Section", event + ".0", "holders", "");
  }

  private Stream<Event> myEvents() {
    return mine(events.size()).mapToObj(events::get);
  }

  private int sections(int stage) {
    if (stage == SHARES.length) return FRINGE_SECTIONS;
    return (int) Math.max(1, Math.round(window * ON_SALE_FOR[stage] * SHARES[stage] / 100 * 2.4 * 0.8 / 500));
  }

  private int balance() {
    return random.nextDouble() < 0.04 ? 0 : random.nextInt(300_000, 1_500_001);
  }
}
