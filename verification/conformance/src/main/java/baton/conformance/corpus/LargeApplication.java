package baton.conformance.corpus;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates applications of any size, each of which grows in one way. An application is a row of
 * parts, one in each file. In a part's template, {@code #} is its number, {@code ^} is that of the
 * next part, and {@code ~} is the number of a repeated member.
 */
public enum LargeApplication {
  /** Small shops, each with a run, effects, a timer, stored collections and lambdas. */
  SHOPS(
      """
      public class Part# extends Run<Long> {
        public record Paid(boolean ok, long cents) {}

        public record Charge#(String card, long cents) implements Effect<Paid> {}

        public record Receipt#(long cents) implements Effect<Void> {}

        private final Stock# stock;

        Part#(String key, Stock# stock) {
          super(key);
          this.stock = stock;
        }

        @Override
        protected Long run() {
          long cents = stock.add(new Stock#.Item("held", Stock#.Size.LARGE, 7));
          Paid paid = await("charge", ask(new Charge#("card", cents)));
          if (paid.ok()) {
            send(new Receipt#(paid.cents()));
          }
          return paid.cents();
        }

        @Workflow
        public static long use(int amount) {
          Stock# stock = Entity.find(Stock#.class, "s").orElseGet(() -> new Stock#("s"));
          long cents = stock.add(new Stock#.Item("item", Stock#.Size.SMALL, amount));
          new Part#("sale" + cents, stock).start();
          return cents + #;
        }
      }

      class Stock# extends Entity implements Timed {
        enum Size {
          SMALL,
          LARGE
        }

        record Item(String name, Size size, long cents) {}

        private final Map<Item, Integer> counts = new HashMap<>();
        private final TreeSet<Item> byPrice = new TreeSet<>(Comparator.comparingLong(Item::cents));

        Stock#(String key) {
          super(key);
        }

        long add(Item item) {
          counts.merge(item, 1, Integer::sum);
          byPrice.add(item);
          wakeAt(Request.time().plusSeconds(3600));
          long total = 0;
          for (Item each : byPrice) {
            total += each.cents() * counts.get(each);
          }
          return total;
        }

        @Override
        public void wake() {
          counts.clear();
          byPrice.clear();
        }
      }
      """),

  ENTITIES(
      """
      public class Part# extends Entity {
        private final List<Integer> amounts = new ArrayList<>();
        private long total;

        Part#(String key) {
          super(key);
        }

        long add(int amount) {
          amounts.add(amount);
          total += amount + #;
          return total;
        }

        @Workflow
        public static long use(int amount) {
          Optional<Part#> found = Entity.find(Part#.class, "p");
          Part# part = found.isPresent() ? found.get() : new Part#("p");
          return part.add(amount);
        }
      }
      """),

  WORKFLOWS(
      partWith(
          "return move49(amount);",
          repeat(
              50,
              """
                @Workflow
                public static long move~(int amount) {
                  Counter from = Counter.named("from");
                  long left = from.add(-amount);
                  return left + Counter.named("to").add(amount + # + ~);
                }

              """))),

  /** Entities of 2,000 methods each. */
  METHODS(
      """
      public class Part# extends Entity {
        private long total;

        Part#(String key) {
          super(key);
        }

        @Workflow
        public static long use(int amount) {
          return Entity.find(Part#.class, "p").orElseGet(() -> new Part#("p")).add1999(amount);
        }

      %s}
      """
          .formatted(
              repeat(
                  2_000,
                  """
                    @Workflow
                    public long add~(int amount) {
                      total += Counter.named("c").add(amount + ~);
                      return total;
                    }

                  """))),

  /** Stored classes, of which each has a field of the next, and a key that is in a stored set. */
  STORED_CLASSES(
      partWith(
          "return Counter.named(\"c\").keep(new Key(\"k\", amount), new Part#());",
          """
            record Key(String name, int amount) {}

            private final List<String> notes = new ArrayList<>();
            private Part^ next;
            private long total = #;

            @Override
            public String toString() {
              return total + " " + notes + " " + (next == null);
            }

          """)),

  /** One chain of calls through all parts to an entity, and another beneath a stored hash code. */
  DEEP_CALLS(
      partWith(
          "return Counter.named(\"c\").keep(new Key(amount), \"v\") + call0(amount);",
          """
            record Key(int amount) {
              @Override
              public int hashCode() {
                return hash0(amount);
              }
            }

            static long call20(int left) {
              return ^ == 0 ? Counter.named("c").add(left) : Part^.call0(left);
            }

            static int hash20(int left) {
              return Part^.hash0(left);
            }

          """
              + IntStream.range(0, 20)
                  .mapToObj(
                      link ->
                          """
                            static long call%1$d(int left) {
                              return left == 0 ? # : 1 + call%2$d(left - 1);
                            }

                            static int hash%1$d(int left) {
                              return left == 0 ? # : 31 * hash%2$d(left - 1);
                            }

                          """
                              .formatted(link, link + 1))
                  .collect(Collectors.joining()))),

  /** Methods of 1,000 lines each. */
  LONG_METHODS(
      partWith(
          """
          Counter counter = Counter.named("c");
          Map<String, Long> sums = new HashMap<>();
          long sum = #;
          %sreturn sum + sums.size();"""
              .formatted(
                  repeat(
                      200,
                      """
                      sum += counter.add(amount + ~);
                      if (sum % 3 == 0) {
                        sums.put("step" + sum, sum);
                      }
                      sum %= 1_000_003;
                      """)),
          "")),

  /** Lambdas of one interface, each of which calls an entity. */
  LAMBDAS(
      partWith(
          "return each19(amount);",
          repeat(
              20,
              """
                @Workflow
                public static long each~(int amount) {
                  List<Counter> counters = List.of(Counter.named("a"), Counter.named("b"));
                  counters.forEach(
                      counter -> {
                        counter.add(amount + # + ~);
                      });
                  return counters.getFirst().add(0);
                }

              """)));

  private static final String IMPORTS = "import baton.*;\nimport java.util.*;\n\n";

  private static final String MAIN =
      """
      public class Main {
        @Workflow
        public static long use(int amount) {
          return Part0.use(amount) + Part%d.use(amount) + Part%d.use(amount);
        }
      }
      """;

  private static final String COUNTER =
      """
      public class Counter extends Entity {
        private final Map<Object, Object> kept = new HashMap<>();
        private long total;

        Counter(String key) {
          super(key);
        }

        static Counter named(String key) {
          Optional<Counter> found = Entity.find(Counter.class, key);
          return found.isPresent() ? found.get() : new Counter(key);
        }

        long add(int amount) {
          return total += amount;
        }

        long keep(Object key, Object value) {
          return total += String.valueOf(kept.put(key, value)).length();
        }
      }
      """;

  private final String template;

  LargeApplication(String template) {
    this.template = IMPORTS + template;
  }

  /** The number of parts in an application of at least so many lines. */
  public int parts(int lines) {
    return Math.ceilDiv(lines, (int) template.lines().count());
  }

  /**
   * The sources by their paths. Each part has the workflow {@code use(amount)}, and {@code
   * Main.use} calls that of the first, the middle and the last.
   */
  public Map<String, String> sources(int lines) {
    int parts = parts(lines);
    Map<String, String> sources = new TreeMap<>();
    sources.put("Main.java", IMPORTS + MAIN.formatted(parts / 2, parts - 1));
    sources.put("Counter.java", IMPORTS + COUNTER);
    for (int part = 0; part < parts; part++) {
      String text = template.replace("#", "" + part).replace("^", "" + (part + 1) % parts);
      sources.put("Part" + part + ".java", text);
    }
    return sources;
  }

  private static String partWith(String bodyOfUse, String members) {
    return """
    public class Part# {
    %s  @Workflow
      public static long use(int amount) {
        %s
      }
    }
    """
        .formatted(members, bodyOfUse);
  }

  private static String repeat(int count, String member) {
    return IntStream.range(0, count)
        .mapToObj(number -> member.replace("~", "" + number))
        .collect(Collectors.joining());
  }
}
