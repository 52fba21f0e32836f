package baton.conformance.steps;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.run.Programs;
import org.junit.jupiter.api.Test;

class TracingTest {
  private static final byte[] JAR =
      WorkerPerEntity.compile(
          """
          public class Node extends Entity {
            static class Broken extends RuntimeException {}
            int count;
            Node(String key) { super(key); }
            int fail() { throw new Broken(); }
            int passOn(Node next) { return next.fail(); }
            void keep(Node next, Node last) { count += next.passOn(last); }
            @Workflow public static int run() {
              new Node("a").keep(new Node("b"), new Node("c"));
              return 1;
            }
          }
          """);

  @Test
  void anAbortHasTheLinesOfTailCallsAndOfParkedAndTravellingFrames() {
    assertThat(new WorkerPerEntity(Programs.loadTracing(JAR)).run("Node.run []").json())
        .contains(
            "\"trace\":[\"Node.fail(Node.java:5)\",\"Node.passOn(Node.java:6)\","
                + "\"Node.keep(Node.java:7)\",\"Node.run(Node.java:9)\"]");
  }

  @Test
  void thereIsNoTraceUnlessItIsAskedFor() {
    assertThat(new WorkerPerEntity(Programs.load(JAR)).run("Node.run []").json())
        .isEqualTo("{\"type\":\"Node$Broken\",\"message\":null}");
  }
}
