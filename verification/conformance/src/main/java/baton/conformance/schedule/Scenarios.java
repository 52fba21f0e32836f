package baton.conformance.schedule;

import baton.conformance.corpus.Corpus;
import baton.conformance.corpus.CorpusApplication;
import baton.conformance.random.RandomPrograms;
import baton.conformance.schedule.Scenario.Request;
import baton.steps.PendingEffect;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Makes the scenario of each seed. Few objects and many requests, so that they conflict. */
public final class Scenarios {
  private static final PlainAndCompiled TANGLE = PlainAndCompiled.resource("schedule/Tangle.java");

  private static final int SEEDS_PER_PROGRAM = 100;
  private static final Map<Long, PlainAndCompiled> RECENT_PROGRAMS = new ConcurrentHashMap<>();

  /** Loaded when first needed. */
  private static final class Constructs {
    static final List<CorpusApplication> ORDINARY =
        Corpus.load().stream().filter(CorpusApplication::isOrdinary).toList();
    static final Map<String, PlainAndCompiled> COMPILED = new ConcurrentHashMap<>();
  }

  /** Loaded when first needed. */
  private static final class Galleries {
    static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Gallery.java");
  }

  /** Loaded when first needed. */
  private static final class Markets {
    static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Market.java");
  }

  /** Loaded when first needed. */
  private static final class Auctions {
    static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Auction.java");
  }

  /** Loaded when first needed. */
  private static final class Races {
    static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Races.java");
  }

  /** Loaded when first needed. */
  private static final class Archives {
    static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Archive.java");
  }

  /** Loaded when first needed. */
  private static final class Censuses {
    static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Census.java");
  }

  /** Loaded when first needed. */
  private static final class Exchanges {
    static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Exchange.java");
  }

  /** Loaded when first needed. */
  private static final class Errands {
    static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Errands.java");
  }

  /** Loaded when first needed. */
  private static final class Tills {
    static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Till.java");
  }

  /** Loaded when first needed. */
  private static final class Storms {
    static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Storm.java");
  }

  /** Loaded when first needed. */
  private static final class Registries {
    static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Registry.java");
  }

  private Scenarios() {}

  public static Scenario of(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    return switch (Math.floorMod(seed, 4)) {
      case 0 -> tickets(random);
      case 1 -> tangle(random);
      case 2 -> construct(seed / 4);
      default -> generated(seed / SEEDS_PER_PROGRAM, random);
    };
  }

  /**
   * A case of the compiler's suite. Some double their state with each request, so none is added.
   */
  private static Scenario construct(long number) {
    CorpusApplication application =
        Constructs.ORDINARY.get(Math.floorMod(number, Constructs.ORDINARY.size()));
    PlainAndCompiled forms =
        Constructs.COMPILED.computeIfAbsent(
            application.name(), _ -> PlainAndCompiled.of(application.application()));
    return numbered(application.name(), forms, application.calls());
  }

  private static Scenario generated(long program, SplittableRandom random) {
    PlainAndCompiled forms =
        RECENT_PROGRAMS.computeIfAbsent(
            program,
            _ -> PlainAndCompiled.of(RandomPrograms.generate(program, 1).getFirst().application()));
    RECENT_PROGRAMS.keySet().removeIf(older -> Math.abs(older - program) > 4);
    List<Call> calls = new ArrayList<>(List.of(Call.of("Main", "open")));
    for (int left = random.nextInt(30); left >= 0; left--) {
      calls.add(RandomPrograms.call(random));
    }
    return numbered("program " + program, forms, calls);
  }

  /** Small events that sell out, thin wallets and low limits, so that every refund path runs. */
  public static Scenario tickets(SplittableRandom random) {
    int events = 1 + random.nextInt(4);
    int buyers = 2 + random.nextInt(random.nextBoolean() ? 10 : 100);
    List<Call> calls = new ArrayList<>();
    for (int event = 0; event < events; event++) {
      calls.add(Call.of("Setup", "event", "e" + event, 2));
      calls.add(Call.of("Setup", "sections", "e" + event, 0, 2));
    }
    for (int buyer = 0; buyer < buyers; buyer++) {
      List<Long> balances = List.of(random.nextLong(8_000_000), random.nextLong(500_000));
      calls.add(Call.of("Setup", "buyer", "b" + buyer, balances, random.nextInt(600)));
    }
    for (int left = random.nextInt(150); left > 0; left--) {
      String buyer = "b" + random.nextInt(buyers + 1);
      String event = "e" + random.nextInt(1 + random.nextInt(events));
      calls.add(purchase(random, buyer, event, calls.size()));
    }
    return numbered("tickets", PlainAndCompiled.example("kestrel"), calls);
  }

  private static Call purchase(SplittableRandom random, String buyer, String event, int position) {
    int wallet = random.nextInt(2);
    String seat = "{\"section\":%d,\"number\":%d}".formatted(wallet, random.nextInt(500));
    return switch (random.nextInt(10)) {
      case 0 -> Call.of("Checkout", "express", buyer, wallet, event, 1 + random.nextInt(40));
      case 1 -> Call.on("Order", "r" + random.nextInt(position), "cancel");
      case 2 -> Call.on("Wallet", event + ".promoter", "balance");
      case 3 ->
          Call.parse(
              "Checkout.pick [\"%s\",0,\"%s\",[%s,{\"section\":1,\"number\":%d}]]"
                  .formatted(buyer, event, seat, random.nextInt(500)));
      default -> Call.of("Checkout", "checkout", buyer, wallet, event, 1 + random.nextInt(40));
    };
  }

  public static Scenario tangle(SplittableRandom random) {
    int knots = 1 + random.nextInt(random.nextBoolean() ? 6 : 200);
    List<Call> calls = new ArrayList<>(List.of(Call.of("Tangle", "openFixtures")));
    IntStream.range(0, knots).forEach(knot -> calls.add(Call.of("Tangle", "open", knot)));
    for (int left = random.nextInt(80); left > 0; left--) {
      int from = random.nextInt(knots);
      calls.add(
          switch (random.nextInt(8)) {
            case 0 -> Call.of("Tangle", "sprout", from, knots);
            case 1 -> Call.of("Tangle", "balance", random.nextInt(40) == 0 ? 0 : 1 + from % 2);
            case 5 -> random.nextInt(6) == 0 ? rollCall(from, knots) : walk(random, from, knots);
            case 2, 3, 4 -> Call.on("Knot", "k" + from, "pull", knots, random.nextInt(4));
            default -> walk(random, from, knots);
          });
    }
    return numbered("tangle", TANGLE, calls);
  }

  /** Timers, effects and deletions. Whoever runs it must add the wakes and the answers. */
  public static Scenario auction(SplittableRandom random) {
    int lots = 1 + random.nextInt(random.nextBoolean() ? 5 : 60);
    List<Call> calls = new ArrayList<>(List.of(Call.of("Auction", "open")));
    for (int left = 10 + random.nextInt(150); left > 0; left--) {
      String lot = "l" + random.nextInt(lots);
      calls.add(
          switch (random.nextInt(16)) {
            case 0, 1, 2, 3, 4 -> Call.of("Auction", "offer", lot, random.nextInt(2_000));
            case 5, 6 -> Call.on("Lot", lot, "withdraw");
            case 7 -> Call.on("Lot", lot, "postpone");
            case 8, 9 -> Call.of("Auction", "toggle", random.nextInt(3));
            case 10 -> Call.of("Auction", "claim", random.nextInt(3));
            case 11 ->
                random.nextBoolean()
                    ? Call.of("Auction", "relist", lot)
                    : Call.of("Auction", "appraise", lot, 1 << random.nextInt(20));
            default -> Call.on("Lot", lot, "bid", random.nextInt(2_000));
          });
    }
    return numbered("auction", Auctions.FORMS, calls);
  }

  /**
   * Runs, their signals and their cancelling. Whoever runs it must add the wakes and the answers.
   */
  public static Scenario errands(SplittableRandom random) {
    int errands = 1 + random.nextInt(random.nextBoolean() ? 5 : 40);
    List<Call> calls = new ArrayList<>(List.of(Call.of("Errands", "open")));
    for (int left = 10 + random.nextInt(150); left > 0; left--) {
      String errand = "e" + random.nextInt(errands);
      calls.add(
          switch (random.nextInt(16)) {
            case 0, 1, 2, 3, 4 ->
                Call.of("Errands", "begin", errand, random.nextInt(1 << random.nextInt(11)));
            case 5 -> Call.on("Errand", errand, "cancel");
            default -> Call.on("Errand", errand, "hint", random.nextInt(100));
          });
    }
    return numbered("errands", Errands.FORMS, calls);
  }

  /** An answer that fits one of the effects of the auction, the errands or the compiler's suite. */
  public static String answerTo(PendingEffect effect, int token) {
    return switch (effect.name()) {
      case "Bill" -> "{\"paid\":%b,\"token\":\"%d\"}".formatted(token % 3 != 0, token);
      case "Question" -> "" + token;
      default -> "null";
    };
  }

  /** Writers and reads of every shape, which meet most often at the first town. */
  public static Scenario census(SplittableRandom random) {
    int towns = 1 + random.nextInt(random.nextBoolean() ? 5 : 80);
    List<Call> calls = new ArrayList<>();
    IntStream.range(0, towns).forEach(town -> calls.add(Call.of("Census", "found", town)));
    for (int left = 10 + random.nextInt(200); left > 0; left--) {
      int town = random.nextInt(3) == 0 ? 0 : random.nextInt(towns);
      int other = random.nextInt(towns);
      calls.add(
          switch (random.nextInt(18)) {
            case 0, 1, 2 -> Call.on("Town", "t" + town, "people");
            case 3 -> Call.of("Census", "count", town, town + random.nextInt(12));
            case 4 -> Call.of("Census", "follow", town, random.nextInt(12));
            case 5 -> Call.of("Census", "forecast", town, 1 << random.nextInt(20));
            case 6 -> Call.on("Town", "t" + town, "compare", other);
            case 7 -> Call.on("Town", "t" + town, "survey", towns);
            case 8 -> Call.of("Census", "cheat", town, random.nextInt(19), random.nextInt(4) == 0);
            case 9 -> Call.of("Census", "found", towns + random.nextInt(8));
            default -> Call.of("Census", "move", other, town, random.nextInt(40));
          });
    }
    return numbered("census", Censuses.FORMS, calls);
  }

  /** Entities and replies of every size up to 128 KB. No request uses a megabyte of them. */
  public static Scenario archive(SplittableRandom random) {
    int folders = 1 + random.nextInt(random.nextBoolean() ? 4 : 24);
    List<Call> calls = new ArrayList<>();
    for (int left = 10 + random.nextInt(120); left > 0; left--) {
      int folder = random.nextInt(3) == 0 ? 0 : random.nextInt(folders);
      int other = random.nextInt(folders);
      calls.add(
          switch (random.nextInt(10)) {
            case 0 -> Call.of("Archive", "copy", other, folder);
            case 1 -> Call.of("Archive", "print", folder);
            case 2 -> Call.of("Archive", "follow", folder, folders);
            case 3 -> Call.of("Archive", "compare", folder, other);
            case 4, 5 ->
                Call.of(
                    "Archive",
                    "touchAll",
                    random.ints(1 + random.nextInt(5), 0, folders).boxed().toList());
            default ->
                Call.of("Archive", "resize", folder, random.nextInt(128 << 2 * random.nextInt(6)));
          });
    }
    return numbered("archive", Archives.FORMS, calls);
  }

  /** Writers and readers of a few indexes, whose trees grow and shrink. */
  public static Scenario registry(SplittableRandom random) {
    int names = 1 + random.nextInt(8);
    int groups = 1 + random.nextInt(random.nextBoolean() ? 2 : 12);
    List<Call> calls = new ArrayList<>();
    IntStream.range(0, names).forEach(n -> calls.add(Call.of("Registry", "hire", "c" + n, n)));
    for (int left = 10 + random.nextInt(120); left > 0; left--) {
      int name = random.nextInt(names + 1);
      int group = random.nextInt(groups);
      int count = 1 + random.nextInt(1 << random.nextInt(9));
      int key = random.nextInt(1_009);
      calls.add(
          switch (random.nextInt(20)) {
            case 0, 1 -> Call.of("Registry", "hire", "d" + left, name);
            case 2 -> Call.of("Registry", "retire", name);
            case 3, 4, 5 -> Call.of("Registry", "shred", group, key / 4, count, key % 5 == 0);
            case 6, 7, 8 -> Call.of("Registry", "browse", group, key, count);
            case 9, 10, 11 -> Call.of("Registry", "enqueue", count);
            case 12, 13 -> Call.of("Registry", "serve", count);
            default -> Call.of("Registry", "file", name, group, count, key % 2 == 0 ? 1 : key);
          });
    }
    return numbered("registry", Registries.FORMS, calls);
  }

  public static Scenario gallery(SplittableRandom random) {
    int rooms = 1 + random.nextInt(200);
    List<Call> calls = new ArrayList<>(List.of(Call.of("Gallery", "open", rooms)));
    for (int left = random.nextInt(120); left > 0; left--) {
      calls.add(Call.of("Gallery", "tour", rooms, random.nextInt(100)));
    }
    return numbered("gallery", Galleries.FORMS, calls);
  }

  /** Long and mostly alike, so that a scheduler has time to learn from it. */
  static Scenario market(SplittableRandom random) {
    int stalls = 1 + random.nextInt(6);
    int shoppers = 50 * (1 + random.nextInt(12));
    int oddsOfSurprise = 5 + random.nextInt(200);
    List<Call> calls = new ArrayList<>();
    IntStream.range(0, stalls).forEach(n -> calls.add(Call.of("Market", "openStall", "t" + n)));
    for (int from = 0; from < shoppers; from += 50) {
      calls.add(Call.of("Market", "arrive", from, from + 50));
    }
    for (int turn = 0; turn < 500; turn++) {
      String shopper = "s" + random.nextInt(shoppers);
      String stall = "t" + random.nextInt(1 + random.nextInt(stalls));
      calls.add(
          switch (random.nextInt(oddsOfSurprise)) {
            case 0 -> Call.of("Market", "tip", shopper, shoppers);
            case 1 -> Call.of("Market", "list", "a" + random.nextInt(9), turn);
            case 2 -> Call.of("Market", "browse", List.of("a" + turn % 9, "r" + turn, "a0"));
            case 3 -> Call.of("Market", "buy", shopper, stall, turn, true);
            default -> Call.of("Market", "buy", shopper, stall, turn, false);
          });
    }
    return numbered("market", Markets.FORMS, calls);
  }

  /**
   * Each seed has only some kinds of request, so that a kind is not always drowned by the others.
   */
  public static Scenario races(SplittableRandom random) {
    int keys = 2 << random.nextInt(6);
    int counters = 1 + random.nextInt(5);
    List<String> all =
        List.of(
            "claim", "next", "probe", "stamp", "draw", "undone", "survey", "sorted", "share",
            "link", "grind", "widen");
    List<String> kinds =
        random.ints(1 + random.nextInt(6), 0, all.size()).mapToObj(all::get).toList();
    List<Call> calls = new ArrayList<>();
    IntStream.range(0, counters).forEach(n -> calls.add(Call.of("Races", "open", n)));
    for (int left = 20 + random.nextInt(130); left > 0; left--) {
      String kind = kinds.get(random.nextInt(kinds.size()));
      calls.add(Call.of("Races", kind, random.nextInt(counters), random.nextInt(keys), keys));
    }
    return numbered("races " + kinds, Races.FORMS, calls);
  }

  /** Each seed works on one or two kinds of collection, so that its requests meet inside them. */
  public static Scenario exchange(SplittableRandom random) {
    int books = 1 + random.nextInt(3);
    int bids = 2 + random.nextInt(20);
    List<String> all = List.of("queue", "sorted", "depth", "hashed", "recent", "lists", "ladder");
    List<String> kinds = random.ints(2, 0, all.size()).mapToObj(all::get).toList();
    List<Call> calls = new ArrayList<>(List.of(Call.of("Exchange", "open", books, bids)));
    for (int left = 20 + random.nextInt(100); left > 0; left--) {
      String kind = kinds.get(random.nextInt(4) / 3);
      String book = "book" + random.nextInt(books);
      calls.add(Call.on("Book", book, kind, random.nextInt(6), "b" + random.nextInt(bids)));
    }
    return numbered("exchange " + kinds, Exchanges.FORMS, calls);
  }

  /** An account may play any part, so what is busy for one request is quiet for another. */
  public static Scenario tills(SplittableRandom random) {
    int accounts = 8 << random.nextInt(9);
    int tills = 1 + random.nextInt(4);
    int twists = 8 << random.nextInt(3);
    List<Call> calls = new ArrayList<>();
    for (int left = 100 + random.nextInt(200); left > 0; left--) {
      String customer = "a" + random.nextInt(accounts);
      String card = "a" + random.nextInt(accounts);
      String till = "a" + random.nextInt(tills);
      calls.add(Call.of("Till", "pay", customer, card, till, random.nextInt(twists)));
    }
    return numbered("tills", Tills.FORMS, calls);
  }

  /** Requests that could starve, and last the call that would starve them if it kept coming. */
  public static Scenario storm(SplittableRandom random) {
    List<String> all =
        List.of("turn", "watch", "relay", "sweep", "tally", "chase", "stamp", "forecast");
    List<String> kinds = random.ints(3, 0, all.size()).mapToObj(all::get).toList();
    List<Call> calls = new ArrayList<>();
    IntStream.range(0, 3).forEach(dial -> calls.add(Call.of("Storm", "open", dial)));
    for (int left = 30 + random.nextInt(30); left > 0; left--) {
      String kind = random.nextBoolean() ? "turn" : kinds.get(random.nextInt(kinds.size()));
      calls.add(
          Call.of("Storm", kind, random.nextInt(1 + random.nextInt(3)), 1 + random.nextInt(4)));
    }
    calls.add(Call.of("Storm", all.get(random.nextInt(5)), 0, 1));
    return numbered("storm " + kinds, Storms.FORMS, calls);
  }

  /** Requests whose keys come from the time and from counters, and so change with each try. */
  public static Scenario receipts(SplittableRandom random) {
    List<String> all = List.of("issue", "issue", "stamp", "tally", "chase", "turn", "watch");
    List<String> kinds = random.ints(3, 0, all.size()).mapToObj(all::get).toList();
    List<Call> calls = new ArrayList<>();
    IntStream.range(0, 3).forEach(dial -> calls.add(Call.of("Storm", "open", dial)));
    for (int left = 30 + random.nextInt(120); left > 0; left--) {
      String kind = kinds.get(random.nextInt(kinds.size()));
      calls.add(
          Call.of("Storm", kind, random.nextInt(1 + random.nextInt(3)), 1 + random.nextInt(3)));
    }
    return numbered("receipts " + kinds, Storms.FORMS, calls);
  }

  /** A storm in which later requests keep reading the keys that a slow one will write. */
  public static Scenario forecasts(SplittableRandom random) {
    List<Call> calls = new ArrayList<>();
    IntStream.range(0, 3).forEach(dial -> calls.add(Call.of("Storm", "open", dial)));
    for (int left = 40; left > 0; left--) {
      String kind = left == 5 ? "forecast" : "glance";
      calls.add(Call.of("Storm", kind, random.nextInt(3), 1));
    }
    return numbered("forecasts", Storms.FORMS, calls);
  }

  /** A storm in which all requests of about one time write one cold key. */
  public static Scenario tallies(SplittableRandom random) {
    List<Call> calls = new ArrayList<>();
    IntStream.range(0, 3).forEach(dial -> calls.add(Call.of("Storm", "open", dial)));
    random.ints(80, 0, 3).forEach(dial -> calls.add(Call.of("Storm", "tally", dial, 1)));
    return numbered("tallies", Storms.FORMS, calls);
  }

  /**
   * A storm in which each dial is written by itself, at kept positions too, and all are read
   * together.
   */
  public static Scenario polls(SplittableRandom random) {
    List<String> kinds = List.of("turn", "turn", "stamp", "poll", "poll");
    List<Call> calls = new ArrayList<>();
    IntStream.range(0, 3).forEach(dial -> calls.add(Call.of("Storm", "open", dial)));
    for (int left = 150; left > 0; left--) {
      calls.add(Call.of("Storm", kinds.get(random.nextInt(kinds.size())), random.nextInt(3), 1));
    }
    return numbered("polls", Storms.FORMS, calls);
  }

  private static Call walk(SplittableRandom random, int from, int knots) {
    return Call.of("Tangle", "walk", from, knots, 1 + random.nextInt(4));
  }

  private static Call rollCall(int from, int knots) {
    List<String> keys = IntStream.range(from, from + 70).mapToObj(n -> "k" + n).toList();
    return Call.of("Tangle", "rollCall", keys, knots);
  }

  private static Scenario numbered(String name, PlainAndCompiled forms, List<Call> calls) {
    List<Request> requests =
        IntStream.range(0, calls.size()).mapToObj(i -> new Request("r" + i, calls.get(i))).toList();
    return new Scenario(name, forms, requests);
  }
}
