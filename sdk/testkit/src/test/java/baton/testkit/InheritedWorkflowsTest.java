package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In most of these, a call of the workflow selects a bridge method that javac has made. */
class InheritedWorkflowsTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.util.*;
      public class Shop {
        public record Line(int count) {}
        @Workflow public static void open() { new Order("o"); }
        %s
      }
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        abstract static class Base extends Entity { @Workflow public int count(List<Line> lines) BODY }
        public static class Order extends Base { }""",
        """
        abstract static class Base extends Entity { @Workflow public int count(List<Line> lines) BODY }
        public abstract static class Middle extends Base { }
        static class Order extends Middle { }""",
        """
        abstract static class Base extends Run<String> { @Workflow public int count(List<Line> lines) BODY }
        public static class Order extends Base { protected String run() { return ""; } }""",
        """
        abstract static class Base extends Entity { @Workflow public abstract Number count(List<Line> lines); }
        static class Order extends Base { public Integer count(List<Line> lines) BODY }""",
        """
        abstract static class Base extends Entity { @Workflow(readOnly = true) public Number count(List<Line> lines) { return 0; } }
        static class Order extends Base { public Integer count(List<Line> lines) BODY }""",
        """
        abstract static class Base<T> extends Entity { @Workflow public abstract int count(T lines); }
        static class Order extends Base<List<Line>> { public int count(List<Line> lines) BODY }""",
        """
        abstract static class Base<T> extends Entity { @Workflow public abstract int count(T lines); }
        static class Order extends Base<List<Line>> { @Workflow public int count(List<Line> lines) BODY }""",
        """
        interface Counter<T> { @Workflow int count(T lines); }
        static class Order extends Entity implements Counter<List<Line>> { public int count(List<Line> lines) BODY }""",
        """
        interface Counter<T> { @Workflow Number count(T lines); }
        abstract static class Base extends Entity { public Integer count(List<Line> lines) BODY }
        static class Order extends Base implements Counter<List<Line>> { }""",
        """
        interface Counter { @Workflow int count(List<Line> lines); }
        interface OfFirst extends Counter { default int count(List<Line> lines) BODY }
        static class Order extends Entity implements OfFirst { }""",
        """
        interface Counter { @Workflow default Number count(List<Line> lines) { return 0; } }
        interface OfFirst extends Counter { default Integer count(List<Line> lines) BODY }
        static class Order extends Entity implements OfFirst { }"""
      })
  void aCallRunsWhatJavaSelects(String classes) {
    String written =
        classes
            .replaceAll("class (\\w+)[^{]*\\{", "$0 $1(String key) { super(key); }")
            .replace("BODY", "{ return lines.get(0).count(); }");
    Application application =
        ApplicationReader.fromSources(Map.of("Shop.java", SOURCE.formatted(written)));

    for (Testkit testkit :
        List.of(
            new PlainApplication(application).newTestkit(),
            new CompiledTestkit(Testkit.compile(application), Mode.REMOTE))) {
      testkit.run(Call.of("Shop", "open"));

      assertThat(testkit.run(new Call("Order", "o", "count", "[[{\"count\": 7}]]")).json())
          .as(testkit.getClass().getSimpleName())
          .isEqualTo("7");
    }
  }
}
