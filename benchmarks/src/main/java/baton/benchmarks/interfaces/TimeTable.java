package baton.benchmarks.interfaces;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** The time of each operation at each size, under headings. */
final class TimeTable {
  private static final int REPEATS = 21;
  private static final int WIDTH = 120;

  private final Map<String, Map<String, List<String>>> sections = new LinkedHashMap<>();

  /** An operation that checks its own answer. */
  interface Repeated {
    void run(int turn) throws Exception;
  }

  /** The operations under one heading. */
  static final class Section {
    private final Map<String, List<String>> millis;

    private Section(Map<String, List<String>> millis) {
      this.millis = millis;
    }

    <T> T time(String name, Callable<T> operation) throws Exception {
      long startNanos = System.nanoTime();
      T answer = operation.call();
      add(name, System.nanoTime() - startNanos);
      return answer;
    }

    void timeMedian(String name, Repeated operation) throws Exception {
      long[] nanos = new long[REPEATS];
      for (int turn = 0; turn < REPEATS; turn++) {
        long startNanos = System.nanoTime();
        operation.run(turn);
        nanos[turn] = System.nanoTime() - startNanos;
      }
      Arrays.sort(nanos);
      add(name, nanos[REPEATS / 2]);
    }

    void add(String name, long nanos) {
      String rounded = BigDecimal.valueOf(nanos, 6).round(new MathContext(2)).toPlainString();
      millis.computeIfAbsent(name, _ -> new ArrayList<>()).add(rounded);
      System.out.printf("%10.2f ms  %s%n", nanos / 1e6, name);
    }
  }

  Section section(String heading) {
    return new Section(sections.computeIfAbsent(heading, _ -> new LinkedHashMap<>()));
  }

  /** Compares the two as text, so that a number equals its JSON. */
  static void expect(Object answer, Object expected) throws IOException {
    if (!answer.toString().strip().equals(expected.toString())) {
      throw new IOException("Expected " + expected + ", but the answer was " + answer);
    }
  }

  static void expectPart(Object answer, String part) throws IOException {
    if (!answer.toString().contains(part)) {
      throw new IOException("Expected " + part + " in the answer, which was " + answer);
    }
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    sections.forEach(
        (heading, rows) -> {
          text.append(heading).append(':');
          rows.forEach(
              (name, millis) -> {
                String cell = " " + name + " " + String.join("/", millis) + ",";
                boolean fits = text.length() - text.lastIndexOf("\n") + cell.length() <= WIDTH;
                text.append(fits ? "" : "\n ").append(cell);
              });
          text.setCharAt(text.length() - 1, '\n');
        });
    return text.toString();
  }
}
