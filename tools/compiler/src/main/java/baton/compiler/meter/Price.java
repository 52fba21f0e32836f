package baton.compiler.meter;

/** A line of prices.txt. A sized call also pays for the length of its operands and its result. */
record Price(int turns, boolean isSized) {
  static Price parse(String text) {
    if (!text.matches("\\d+( sized)?")) {
      throw new IllegalStateException("not a price: " + text);
    }
    return new Price(Integer.parseInt(text.split(" ")[0]), text.endsWith("sized"));
  }
}
