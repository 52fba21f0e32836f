package baton.conformance.corpus;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A case too long to write by hand: methods that javac accepts, but that splitting makes huge. */
final class LargeMethods {
  private LargeMethods() {}

  static String text() {
    return """
        public class Main extends Boxes {
          @Workflow public static long manyCalls() {
            Box box = a();
            long sum = 0;
            %s
            return sum;
          }

          @Workflow public static long manyLiveValues() {
            Box box = b();
            %s
            return 0 %s;
          }

          @Workflow public static int manyArguments() {
            return new Wide(Request.id()).sum(0 %s);
          }

          static class Wide extends Entity {
            Wide(String key) { super(key); }
            int sum(int first %s) { return first + a().tick() %s; }
          }
        }
        """
        .formatted(
            repeat(1_200, "sum = sum * 3 + box.add(#);\n"),
            repeat(140, "long v# = box.tickWide();\n"),
            repeat(140, "+ v# * #"),
            repeat(253, ", #"),
            repeat(253, ", int v#"),
            repeat(253, "+ v# * #"));
  }

  private static String repeat(int times, String template) {
    return IntStream.range(0, times)
        .mapToObj(i -> template.replace("#", "" + i))
        .collect(Collectors.joining());
  }
}
