// ! may be refused
/** A generator of random numbers is handed to another entity. */
public class Main extends Boxes {
  static class Dice extends Entity {
    Dice(String key) {
      super(key);
    }

    int roll(RandomGenerator random) {
      return random.nextInt(1000);
    }
  }

  // > shares
  @Workflow
  public static String ofTheRequest() {
    RandomGenerator random = Request.random();
    return new Dice(Request.id()).roll(random) + " " + random.nextInt(1000);
  }

  // > shares
  @Workflow
  public static String seeded() {
    Random random = new Random(1);
    return new Dice(Request.id()).roll(random) + " " + random.nextInt(1000);
  }
}
