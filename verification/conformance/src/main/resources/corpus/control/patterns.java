public class Main extends Boxes {
  sealed interface Shape {}

  record Dot(Box box) implements Shape {}

  record Line(Shape from, Shape to) implements Shape {}

  enum Empty implements Shape {
    NONE
  }

  record Live(Box box, int number) {
    @Override
    public int number() {
      return box.failIf(number < 0) + number;
    }
  }

  static int measure(Shape shape) {
    return switch (shape) {
      case null -> a().pass(-1);
      case Dot(Box box) when box.odd() -> box.tick();
      case Dot dot -> -dot.box().get();
      case Line(Dot(var from), Dot(var to)) when from.tick() > to.tick() -> 7;
      case Line(var from, Empty _) -> measure(from) + 1;
      case Line(Shape from, Shape to) -> measure(from) * 3 + measure(to);
      case Empty.NONE -> 0;
    };
  }

  @Workflow
  public static List<Integer> guardsAndNesting() {
    Dot a = new Dot(a());
    Dot b = new Dot(b());
    return List.of(
        measure(a),
        measure(a),
        measure(new Line(a, b)),
        measure(new Line(b, a)),
        measure(c().echo(new Line(new Line(b, Empty.NONE), Empty.NONE))),
        measure(new Line(null, b)));
  }

  @Workflow
  public static String bindingsAcrossCalls() {
    Object thing = a().echo(new Dot(b()));
    if (thing instanceof Dot(Box box)
        && box.tick() > 0
        && box.next() instanceof Box next
        && !next.name().isEmpty()) {
      return box.name() + next.name();
    }
    return "no";
  }

  @Workflow
  public static String onEntitiesAndJdkTypes() {
    String out = "";
    for (Object thing :
        List.of(
            a(),
            5,
            "s",
            List.of(1),
            new int[2],
            2L,
            Empty.NONE,
            new ArrayList<>(),
            new TreeMap<>())) {
      out +=
          switch (b().echo(thing)) {
            case Box box -> box.name();
            case Integer n when n > a().pass(9) -> "big";
            case Number n -> "n" + n;
            case ArrayList<?> _ -> "arraylist";
            case List<?> list -> "list" + list.size();
            case TreeMap<?, ?> _ -> "treemap";
            case int[] cells -> "cells" + cells.length;
            default -> "other";
          };
    }
    return out;
  }

  @Workflow
  public static int accessorMakesACall() {
    return (Object) new Live(a(), 4) instanceof Live(var box, int number)
        ? number + box.tick()
        : -1;
  }

  @Workflow
  public static String accessorThrows() {
    try {
      return (Object) new Live(a(), -1) instanceof Live(_, int number) ? "" + number : "no";
    } catch (MatchException e) {
      return "match " + e.getCause().getMessage();
    }
  }
}
