/** A reference to an entity is an ordinary reference, and its fields are ordinary fields. */
public class Main extends Boxes {
  record Ref(Box box) {}

  static class Twin extends Entity {
    private int secret;
    byte small;
    char letter = 'a';
    double real;
    boolean flag;
    final int constant = 4;
    final List<Integer> fixed = List.of(1, 2);

    Twin(String key) {
      super(key);
    }

    int swap(Twin other) {
      int mine = secret;
      secret = other.secret++ + 1;
      other.secret += mine;
      return secret;
    }

    int either(Twin other, boolean own) {
      Twin chosen = own ? this : other;
      return ++chosen.secret;
    }

    int walk(Twin other) {
      Twin at = this;
      int sum = 0;
      for (int i = 0; i < 3; i++) {
        sum += at.secret++;
        at = other;
      }
      return sum;
    }
  }

  @Workflow
  public static String identity() {
    Box direct = a();
    Box roundabout = c().next();
    Object erased = b().echo(direct);
    return (direct == roundabout)
        + " "
        + (erased == direct)
        + (erased != b())
        + direct.equals(erased)
        + Objects.equals(roundabout, erased)
        + new Ref(direct).equals(new Ref(roundabout))
        + (direct.hashCode() == erased.hashCode())
        + erased
        + same(direct, roundabout);
  }

  static <T> boolean same(T left, T right) {
    return left == right;
  }

  @Workflow
  public static String asKeys() {
    Map<Box, Integer> counts = new HashMap<>();
    Box at = a();
    for (int i = 0; i < 7; i++) {
      counts.merge(at, 1, Integer::sum);
      at = at.next;
    }
    return counts.size()
        + " "
        + counts.get(a())
        + all().indexOf(at)
        + Set.of(a(), b()).contains(c().next)
        + Stream.of(a(), c().next(), b()).distinct().count();
  }

  @Workflow
  public static String readsAndWrites() {
    Box a = a();
    a.value++;
    a.wide += a.next.value-- * 2L;
    a.next.next.label = a.label + a.value;
    a.next.next.next.value <<= 1;
    long both = a.wide = b().wide = 9;
    return a.value + " " + both + c().label + --b().wide;
  }

  @Workflow
  public static String smallFields() {
    Twin twin = new Twin(Request.id());
    twin.small += 200;
    twin.letter++;
    twin.real -= 0.5;
    twin.flag ^= true;
    return twin.small
        + " "
        + twin.letter
        + twin.real
        + twin.flag
        + twin.constant
        + twin.fixed.get(1);
  }

  @Workflow
  public static String privateFieldsOfAnother() {
    Twin one = new Twin("1" + Request.id());
    Twin two = new Twin("2" + Request.id());
    return one.swap(two)
        + " "
        + two.swap(one)
        + one.swap(one)
        + one.either(two, true)
        + one.either(two, false)
        + one.walk(two);
  }

  @Workflow
  public static String lookups() {
    String out =
        Entity.find(Box.class, "none").map(Box::name).orElse("absent")
            + Entity.find(Box.class, "b").map(Box::name).orElse("absent");
    try {
      Entity.get(Box.class, "none");
    } catch (NotFound e) {
      out += e.getMessage();
    }
    return out;
  }

  @Workflow
  public static String classChosenAtRunTime() {
    String out = "";
    for (Class<? extends Entity> type : List.of(Box.class, Twin.class)) {
      out += Entity.find(type, "a");
    }
    return out;
  }

  @Workflow
  public static String findThenCreate() {
    String key = Request.id();
    boolean before = Entity.find(Box.class, key).isPresent();
    Box made = new Box(key, 1);
    return before + " " + (Entity.get(Box.class, key) == made);
  }

  // > aborts
  @Workflow
  public static int unusedLookupStillFails() {
    a().tick();
    Entity.get(Box.class, "none");
    return 1;
  }

  @Workflow
  public static int missingLookupFailsBeforeLaterEffects() {
    try {
      Box none = Entity.get(Box.class, "none");
      a().tick();
      return none.add(b().tick());
    } catch (NotFound e) {
      return a().get() + b().get();
    }
  }

  @Workflow
  public static int missingLookupFailsBeforeLocalEffects() {
    int stage = 0;
    try {
      Box none = Entity.get(Box.class, "none");
      stage = 1;
      none.tick();
    } catch (NotFound e) {
      return stage;
    }
    return -1;
  }
}
