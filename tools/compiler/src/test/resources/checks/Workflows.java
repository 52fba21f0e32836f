import baton.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

public class Workflows {
  interface Shape {}

  record Point(int x, int y) {}

  record Job(String name, Runnable task) {}

  @Workflow
  static void hidden() {} // B013

  @Workflow
  public void onPlainObject() {} // B013

  @Workflow
  public static void lambda(Function<String, String> change) {} // B014

  @Workflow
  public static void anything(Object value) {} // B014

  @Workflow
  public static void unknownClass(Shape shape) {} // B014

  @Workflow
  public static void recordKeys(Map<Point, String> labels) {} // B014

  @Workflow
  public static void deepInside(List<Job[]> jobs) {} // B014

  @Workflow
  public static void twice() {} // B015

  @Workflow
  public static void twice(int times) {} // B015

  static class Left {
    static class Account extends Entity { // B015
      Account(String key) {
        super(key);
      }
    }
  }

  static class Right {
    static class Account extends Entity { // B015
      Account(String key) {
        super(key);
      }
    }
  }
}
