/** The request's ID, time and random numbers are the same wherever they are asked for. */
public class Main extends Boxes {
  static class Dice extends Entity {
    Instant rolled;
    String by;

    Dice(String key) {
      super(key);
    }

    int roll() {
      rolled = Request.time();
      by = Request.id();
      return Request.random().nextInt(1000);
    }

    long rollWith(Dice other) {
      RandomGenerator random = Request.random();
      return random.nextLong() ^ other.roll() ^ random.nextLong();
    }
  }

  static Dice dice(String key) {
    return Entity.find(Dice.class, key).orElseGet(() -> new Dice(key));
  }

  @Workflow
  public static String facts() {
    String before = Request.id() + Request.time();
    dice("x").roll();
    return before
        + dice("x").by
        + dice("x").rolled.equals(Request.time())
        + Request.time().atZone(ZoneOffset.UTC).getYear();
  }

  @Workflow
  public static List<Number> oneSequenceAcrossEntities() {
    RandomGenerator random = Request.random();
    return List.of(
        random.nextInt(),
        dice("x").roll(),
        random.nextDouble(),
        dice("y").rollWith(dice("x")),
        random.nextGaussian(),
        random.nextLong(5, 50));
  }

  @Workflow
  public static List<Integer> shuffles() {
    List<Integer> cards = new ArrayList<>(List.of(1, 2, 3, 4, 5, dice("x").roll()));
    Collections.shuffle(cards, Request.random());
    cards.add(Request.random().ints(3, 0, 9).map(n -> n + dice("y").roll()).sum());
    return cards;
  }

  @Workflow
  public static int seededGeneratorAcrossCalls() {
    Random seeded = new Random(42);
    return seeded.nextInt(100) + a().add(seeded.nextInt(100)) + seeded.nextInt(100);
  }
}
