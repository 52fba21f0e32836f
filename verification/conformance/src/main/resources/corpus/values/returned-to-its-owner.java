/** An entity stores a copy of its own state that has come back, and can still change it. */
public class Main extends Boxes {
  static class Offer {
    int price;
    final int[] history = new int[1];
  }

  static class Judge extends Entity {
    Object kept;

    Judge(String key) {
      super(key);
    }

    Offer pick(List<Offer> offers, boolean keeps) {
      kept = keeps ? offers.getLast() : null;
      return offers.getLast();
    }

    <T> T check(T thing) {
      return thing;
    }

    List<Offer> filter(List<Offer> offers) {
      return new ArrayList<>(offers.subList(0, 1));
    }
  }

  static class Auction extends Entity {
    final Judge judge;
    final Map<String, Offer> byName = new TreeMap<>(Map.of("x", new Offer()));
    final Set<Offer> seen = new HashSet<>();
    List<Offer> offers = new ArrayList<>(List.of(new Offer(), new Offer()));
    List<Offer> shortlist = new ArrayList<>();
    Offer best = new Offer();

    Auction(String key) {
      super(key);
      judge = new Judge(key);
    }

    void consult(String way) {
      switch (way) {
        case "pick", "kept" -> best = judge.pick(offers, way.equals("kept"));
        case "replace" -> offers = judge.check(offers);
        case "filter" -> shortlist = judge.filter(offers);
        case "value" -> byName.put("x", judge.check(byName.get("x")));
        default -> seen.add(judge.pick(offers, false));
      }
    }

    @Workflow
    public String raise() {
      for (Offer offer : offers) {
        offer.history[0] = ++offer.price;
      }
      byName.get("x").price++;
      offers.add(0, new Offer());
      return best.price + " " + best.history[0] + (best == offers.getLast()) + seen.contains(offers.getLast())
          + shortlist.stream().map(offer -> offer.price).toList();
    }
  }

  @Workflow
  public static void consult(String way, boolean fails) {
    Entity.find(Auction.class, way).orElseGet(() -> new Auction(way)).consult(way);
    a().failIf(fails);
  }

  // > Main.consult ["pick", false]
  // > Auction/pick.raise
  // > aborts Main.consult ["pick", true]
  // > Auction/pick.raise
  // > Main.consult ["replace", false]
  // > Auction/replace.raise
  // > Main.consult ["filter", false]
  // > Auction/filter.raise
  // > Main.consult ["value", false]
  // > Auction/value.raise
  // > Main.consult ["key", false]
  // > Auction/key.raise
  // > Main.consult ["kept", false]
  // > forbidden Auction/kept.raise
}
