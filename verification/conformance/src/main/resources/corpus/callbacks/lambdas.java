public class Main extends Boxes {
  interface Step<T> {
    T run(Box box) throws Exception;
  }

  interface Marker {}

  static class Runner extends Entity {
    int total;

    Runner(String key) {
      super(key);
    }

    int apply(IntUnaryOperator operation) {
      total = operation.applyAsInt(total + 1);
      return operation.applyAsInt(total);
    }

    IntSupplier later(int amount) {
      return () -> total += amount;
    }

    IntSupplier reference() {
      return this::bump;
    }

    private int bump() {
      return ++total;
    }

    int within(Runner other) {
      return other.apply(n -> n + total++ + bump());
    }
  }

  static Runner runner(String key) {
    return Entity.find(Runner.class, key).orElseGet(() -> new Runner(key));
  }

  static <T> T attempt(Step<T> step, T fallback) {
    for (Box box : all()) {
      try {
        return step.run(box);
      } catch (Exception e) {
        box.note(e.getMessage());
      }
    }
    return fallback;
  }

  @Workflow
  public static int capturesEveryKind() {
    long wide = a().tickWide();
    double real = b().half();
    Box box = c();
    int[] counter = {0};
    IntSupplier body = () -> (int) (wide % 100 + real) + box.add(++counter[0]);
    a().tick();
    return body.getAsInt() + body.getAsInt() + counter[0];
  }

  @Workflow
  public static String ownInterface() {
    return attempt(box -> box.failIf(box != c()) + box.name(), "none");
  }

  @Workflow
  public static int curried() {
    Function<Box, Function<Box, IntSupplier>> sum =
        x -> {
          int first = x.tick();
          return y -> () -> first + x.tick() * y.tick();
        };
    return sum.apply(a()).apply(b()).getAsInt();
  }

  @Workflow
  public static String methodReferences() {
    Supplier<String> bound = a()::name;
    Function<Box, String> unbound = Box::name;
    Supplier<Box> statics = Boxes::b;
    BiFunction<String, Integer, Box> creates = Box::new;
    ToLongFunction<Box> widened = Box::tick;
    BiFunction<Class<Box>, String, Box> gets = Entity::get;
    Supplier<String> id = Request::id;
    Function<Box, String> key = Box::key;
    IntFunction<Box[]> array = Box[]::new;
    return bound.get()
        + unbound.apply(statics.get())
        + creates.apply(id.get(), 4).name()
        + widened.applyAsLong(gets.apply(Box.class, "c"))
        + key.apply(a())
        + array.apply(2).length;
  }

  @Workflow
  public static String nullReceiverFailsAtOnce() {
    Box none = a().echo(null);
    try {
      Supplier<String> never = none::name;
      return "made";
    } catch (NullPointerException e) {
      return "null";
    }
  }

  @Workflow
  public static String composedByTheJdk() {
    Function<Box, Box> next = Box::next;
    Predicate<Box> odd = Box::odd;
    Consumer<Box> tick = Box::tick;
    tick.andThen(box -> box.add(5)).accept(a());
    return next.andThen(next).compose(next).andThen(Box::name).apply(a())
        + odd.negate().or(odd.and(odd)).test(b());
  }

  @Workflow
  public static int passedToAnEntity() {
    Box box = a();
    int offset = b().tick();
    List<Integer> fixed = List.of(1, 2);
    return runner("r").apply(n -> n + offset + box.tick() + fixed.size());
  }

  @Workflow
  public static int returnedByAnEntity() {
    IntSupplier later = runner("r").later(5);
    IntSupplier reference = runner("r").reference();
    a().tick();
    return later.getAsInt() + reference.getAsInt() + later.getAsInt();
  }

  @Workflow
  public static int runsElsewhereAndReachesHome() {
    return runner("r").within(runner("s"));
  }

  @Workflow
  public static int intersection() {
    IntSupplier marked = (IntSupplier & Marker) () -> a().tick();
    return (b().echo(marked) instanceof Marker ? 100 : 0) + marked.getAsInt();
  }

  @Workflow
  public static int madeInALoop() {
    List<IntSupplier> all = new ArrayList<>();
    for (Box box : all()) {
      int seen = box.tick();
      all.add(() -> seen * box.tick());
    }
    int sum = 0;
    for (IntSupplier each : all.reversed()) {
      sum = sum * 3 + each.getAsInt();
    }
    return sum;
  }
}
