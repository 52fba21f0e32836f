/** The JSON forms of arguments and results. */
public class Main extends Boxes {
  enum Size {
    SMALL,
    LARGE
  }

  record Line(Box box, Size size, Optional<String> note, List<Line> parts) {}

  record Checked(Box box, int amount) {
    Checked {
      if (amount < 0) {
        throw new Oops("negative");
      }
    }
  }

  record Counted(Box box, int amount) {
    Counted {
      amount += box.failIf(amount < 0);
    }
  }

  record Page<T>(List<T> items, T first) {}

  static class Form {
    String name;
    int[] marks;
    Form nested;
  }

  @Workflow
  public static List<Object> scalars(
      byte b,
      short s,
      char c,
      long l,
      float f,
      double d,
      boolean z,
      BigDecimal exact,
      BigInteger huge,
      UUID id) {
    a().tick();
    return List.of(b, s, c, l, f, d, z, exact, exact.scale(), huge, id);
  }

  // > Main.scalars [-128, 32767, "\u00e9", 9007199254740993, 0.1, "-Infinity", true, 1.2500,
  // 123456789012345678901234567890, "00000000-0000-0001-0000-000000000002"]
  @Workflow
  public static List<Object> times(
      Instant instant, LocalDate date, Duration duration, ZonedDateTime zoned) {
    a().tick();
    return List.of(instant.plus(duration), date.plusDays(1), duration, zoned.plusMonths(6));
  }

  // > Main.times ["2027-01-01T00:00:00.123Z", "2024-02-28", "PT1H30M",
  // "2027-01-01T10:00+01:00[Europe/Paris]"]
  @Workflow
  public static Line nested(Line line) {
    line.parts().forEach(part -> part.box().tick());
    return line.box().echo(line);
  }

  // > Main.nested [{"box": "a", "size": "LARGE", "note": null, "parts": [{"box": "b", "size":
  // "SMALL", "note": "n", "parts": []}]}]
  // > aborts Main.nested [{"box": "a", "size": "LARGE", "note": null, "parts": [{"box": "x",
  // "size": "SMALL", "note": "n", "parts": []}, {"box": "y", "size": "SMALL", "note": "n", "parts":
  // []}]}]
  @Workflow
  public static Map<Size, List<Integer>> argumentsMayBeChanged(
      Map<Size, List<Integer>> table, int[] cells, Set<String> names) {
    cells[0] += a().tick();
    names.add(b().name());
    table.get(Size.SMALL).add(cells[0] + names.size());
    return table;
  }

  // > Main.argumentsMayBeChanged {"names": ["p", "q"], "cells": [4], "table": {"SMALL": [1],
  // "LARGE": []}}
  @Workflow
  public static Form plain(Form form) {
    form.nested.name = a().name();
    form.marks[0]++;
    return form;
  }

  // > Main.plain [{"name": "n", "marks": [1, 2], "nested": {"name": null, "marks": [], "nested":
  // null}}]
  @Workflow
  public static int checked(Checked first, Box second) {
    return first.amount();
  }

  // > Main.checked [{"box": "a", "amount": 1}, "b"]
  // > aborts Main.checked [{"box": "a", "amount": -1}, "b"]
  // > aborts Main.checked [{"box": "none", "amount": -1}, "b"]
  @Workflow
  public static int counted(Counted first, Counted second) {
    return first.amount() * 100 + second.amount();
  }

  // > Main.counted [{"box": "a", "amount": 1}, {"box": "a", "amount": 1}]
  // > aborts Main.counted [{"box": "a", "amount": 1}, {"box": "b", "amount": -1}]
  @Workflow
  public static String nullable(Box box, Integer number, Optional<Box> maybe) {
    return box + " " + number + maybe.map(Box::name);
  }

  // > Main.nullable [null, null, null]
  // > Main.nullable ["a", 1, "b"]
  // > aborts Main.nullable ["x", 1, "y"]
  // > aborts Box/none.log
  @Workflow
  public static Page<Box> generic() {
    return new Page<>(all(), a());
  }

  @Workflow
  public static Map<Integer, Entity> abstractlyDeclared() {
    return Map.of(1, a(), 2, b());
  }

  @Workflow
  public static double[] notFinite() {
    return new double[] {0.0 / a().pass(0), 1.0 / b().pass(0), 1e300, 1e-7};
  }

  @Workflow
  public static Optional<Box> empty() {
    return Entity.find(Box.class, "none");
  }
}
