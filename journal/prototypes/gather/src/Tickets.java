import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The mixes checkout, onsale and festival, with the same shares and sizes, since gen.py is too slow for a
 * million requests a second. A process cancels only its own purchases. No other class knows about tickets.
 */
final class Tickets {
  private static final int[] STAGE_SHARES = {28, 18, 14, 10};
  private static final double[] ON_SALE_FOR = {1.0, 0.85, 0.7, 0.55};
  private static final int[] PARTIES = {1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 3, 3, 4, 4, 4, 4, 5, 6, 7, 8};
  private static final int[] RESELLERS = IntStream.range(0, 10).flatMap(n -> IntStream.range(0, 20 / (n + 1)).map(_ -> n)).toArray();

  private final Node node;
  private final int count;
  private final SplittableRandom random = new SplittableRandom();
  /** The number of sections of each. */
  private final Map<String, Integer> events = new LinkedHashMap<>();
  private final LongArrayList purchases = new LongArrayList();
  private long serial, answersBefore = -1;

  Tickets(Node node) {
    this.node = node;
    count = node.options.count;
    serial = node.self;
  }

  Load load() {
    return switch (node.options.workload) {
      case "checkout" -> onsale(false);
      case "onsale" -> onsale(true);
      case "festival" -> festival();
      default -> throw new IllegalArgumentException("no workload " + node.options.workload);
    };
  }

  private Load onsale(boolean isMixed) {
    double sections = count * 4 * 1.25 / 500, hot = node.options.hot / 100.0;
    int others = Math.max(2, (int) Math.ceil(sections * (1 - hot) / 40)), buyers = Math.max(200, count / 4);
    events.put("hot", 40 + (int) Math.ceil(sections * hot));
    IntStream.range(0, others).forEach(n -> events.put("e" + n, 40));
    return phases(buyers, n -> buyer("b" + n, 2 + n % 2, 0.05, 200_000, 1_000_000, random.nextInt(100) == 0 ? 0 : 40), _ -> {
      String event = random.nextDouble() < hot ? "hot" : "e" + random.nextInt(others);
      int buyer = random.nextInt(buyers), wallet = random.nextInt(2 + buyer % 2);
      double roll = isMixed && !purchases.isEmpty() ? random.nextDouble() : 0;
      if (roll < 0.90) {
        return purchase(roll < 0.80 ? "checkout" : "express", "b" + buyer, wallet, event, "4");
      } else if (roll < 0.95) {
        return purchase("pick", "b" + buyer, wallet, event,
            list(random.nextInt(1, 5), _ -> seat(random.nextInt(events.get(event)), random.nextInt(500))));
      } else if (roll < 0.98) {
        return call("Wallet", random.nextInt(5) == 0 ? event + ".promoter" : "b" + buyer + "." + wallet, "balance", "[]");
      }
      return cancel(purchases.size());
    });
  }

  private Load festival() {
    int window = Math.clamp(count / 2, 4, 100_000), fans = Math.max(200, count / 16), fringe = Math.max(2, count / 1500);
    IntStream.range(0, fringe).forEach(n -> events.put("fringe" + n, 4));
    for (int stage = 0; stage < 4; stage++) {
      double span = window * ON_SALE_FOR[stage];
      for (int turn = 0; turn <= count / span; turn++) {
        events.put("stage" + stage + "-" + turn, (int) Math.max(1, Math.round(span * STAGE_SHARES[stage] / 100 * 2.4 * 0.8 / 500)));
      }
    }
    return phases(fans + 10, n -> n < fans ? buyer("fan" + n, 2, 0.04, 300_000, 1_500_000, 80)
        : call("Setup", null, "buyer", "[\"reseller" + (n - fans) + "\",[" + count * 5_000L + "," + count * 500L + "]," + count + "]"),
        _ -> festivalCall(window, fans, fringe));
  }

  /** The cluster's count of answers says which shows are on sale, so that all processes agree. */
  private Load.Call festivalCall(int window, int fans, int fringe) {
    answersBefore = answersBefore < 0 ? node.clusterAnswers : answersBefore;
    double tick = Math.min(count - 1, node.clusterAnswers - answersBefore);
    int stage = 0;
    for (int share = random.nextInt(100); stage < 4 && share >= STAGE_SHARES[stage]; stage++) {
      share -= STAGE_SHARES[stage];
    }
    double turn = stage == 4 ? tick / count / 2 : tick / window / ON_SALE_FOR[stage];
    String event = stage == 4 ? "fringe" + random.nextInt(fringe) : "stage" + stage + "-" + (int) turn;
    boolean resells = random.nextDouble() < 0.15;
    String buyer = resells ? "reseller" + RESELLERS[random.nextInt(RESELLERS.length)] : "fan" + random.nextInt(fans);
    int wallet = random.nextInt(2), party = resells ? random.nextInt(4, 9) : PARTIES[random.nextInt(PARTIES.length)];
    double roll = purchases.isEmpty() ? 0 : random.nextDouble();
    if (roll < 0.70) {
      return purchase(roll < 0.50 ? "checkout" : "express", buyer, wallet, event, "" + party);
    } else if (roll < 0.82) {
      int sections = events.get(event), first = random.nextInt(60);
      int section = Math.min(sections - 1, (int) (turn % 1 / 0.8 * sections + 1 + random.nextExponential() / 0.4));
      return purchase("pick", buyer, wallet, event, list(party, n -> seat(section, first + n)));
    } else if (roll < 0.88) {
      return cancel(roll < 0.85 ? purchases.size() : Math.ceilDiv(500, node.workers));
    } else if (roll < 0.95) {
      return call("Event", event, "seatsLeft", "[]");
    } else if (roll < 0.98) {
      return call("Wallet", roll < 0.965 ? event + ".promoter" : buyer + "." + wallet, "balance", "[]");
    }
    return roll < 0.998 ? call("Buyer", buyer, "view", "[]") : call("Section", event + ".0", "holders", "[]");
  }

  private Load phases(int buyers, IntFunction<Load.Call> buyer, IntFunction<Load.Call> request) {
    List<String> names = List.copyOf(events.keySet()), ranges = new ArrayList<>();
    events.forEach((event, sections) -> {
      for (int first = 0; first < sections; first += 20) {
        ranges.add("[\"" + event + "\"," + first + "," + Math.min(sections, first + 20) + "]");
      }
    });
    return new Load(List.of(
        share(names.size(), n -> call("Setup", null, "event", "[\"" + names.get(n) + "\"," + events.get(names.get(n)) + "]")),
        share(ranges.size(), n -> call("Setup", null, "sections", ranges.get(n))),
        share(buyers, buyer),
        share(count, request),
        share(names.size(), n -> call("Event", names.get(n), "seatsLeft", "[]")),
        share(names.size(), n -> call("Wallet", names.get(n) + ".promoter", "balance", "[]"))), 3);
  }

  private Iterable<Load.Call> share(int total, IntFunction<Load.Call> maker) {
    return () -> new Iterator<>() {
      private int next = node.worker < 0 ? total : node.worker;

      public boolean hasNext() {
        return next < total;
      }

      public Load.Call next() {
        next += node.workers;
        return maker.apply(next - node.workers);
      }
    };
  }

  private Load.Call buyer(String name, int wallets, double empty, int least, int most, int limit) {
    String balances = list(wallets, _ -> random.nextDouble() < empty ? "0" : "" + random.nextInt(least, most));
    return call("Setup", null, "buyer", "[\"" + name + "\"," + balances + "," + limit + "]");
  }

  private Load.Call purchase(String method, String buyer, int wallet, String event, String seats) {
    purchases.add(serial + node.size);
    return call("Checkout", null, method, "[\"" + buyer + "\"," + wallet + ",\"" + event + "\"," + seats + "]");
  }

  private Load.Call cancel(int amongLast) {
    int back = random.nextInt(Math.min(amongLast, purchases.size()));
    return call("Order", "r" + purchases.getLong(purchases.size() - 1 - back), "cancel", "[]");
  }

  private Load.Call call(String type, String key, String method, String arguments) {
    return new Load.Call("r" + (serial += node.size), type, key, method, arguments);
  }

  private static String seat(int section, int number) {
    return "{\"section\":" + section + ",\"number\":" + number + "}";
  }

  private static String list(int size, IntFunction<String> item) {
    StringJoiner items = new StringJoiner(",", "[", "]");
    for (int n = 0; n < size; n++) {
      items.add(item.apply(n));
    }
    return items.toString();
  }
}
