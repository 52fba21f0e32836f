public class Main extends Boxes {
  @Workflow
  public static String chain() {
    return Optional.of(a())
        .map(Box::next)
        .filter(box -> box.tick() > 0)
        .flatMap(box -> Entity.find(Box.class, box.next().key()))
        .map(Box::name)
        .orElseGet(() -> b().name());
  }

  @Workflow
  public static String eagerAndLazyFallbacks() {
    return Optional.of("x").orElse(a().name())
        + Optional.of("y").orElseGet(b()::name)
        + Optional.<String>empty().or(() -> Optional.of(c().name())).get();
  }

  @Workflow
  public static int branches() {
    Entity.find(Box.class, "a").ifPresent(Box::tick);
    Entity.find(Box.class, "none").ifPresentOrElse(Box::tick, () -> b().add(5));
    OptionalInt.of(3).ifPresent(c()::add);
    return a().get() + b().get() + c().get();
  }

  @Workflow
  public static boolean mappedToNull() {
    return Optional.of(a()).map(box -> box.<String>echo(null)).isPresent();
  }

  @Workflow
  public static String nullFunctionFailsEvenWhenEmpty() {
    Function<Box, String> none = a().odd() ? null : null;
    try {
      return "" + Entity.find(Box.class, "none").map(none);
    } catch (NullPointerException e) {
      return "null";
    }
  }

  @Workflow
  public static String crosses() {
    return a().echo(Optional.of(b())).get().name()
        + a().echo(Optional.empty())
        + a().echo(OptionalLong.of(4))
        + Objects.requireNonNullElseGet(null, c()::name);
  }

  // > aborts
  @Workflow
  public static Box throwsWhatWasSupplied() {
    return Entity.find(Box.class, "none").orElseThrow(() -> new Oops(a().name()));
  }
}
