import baton.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

public class Entities {
  static class Keys extends Entity {
    Keys(String key) {
      super(key.trim()); // B011
    }

    Keys(int number, String key) { // B011
      super(key);
    }

    Keys(String key, String other) {
      super(other); // B011
    }

    Keys(String key, long number) {
      this(key + number); // B011
    }

    Keys(String key, boolean flag) {
      super(flag ? key : "none"); // B011
    }
  }

  static class Copied extends Entity implements Cloneable {
    Copied(String key) {
      super(key);
    }

    Object twin() throws CloneNotSupportedException {
      return clone(); // B011
    }
  }

  static class Part {
    private Iterator<String> cursor; // B012
  }

  static class Fields extends Entity {
    private Thread thread; // B012
    private Random random; // B012
    private List<java.io.File> files; // B012
    private Stream<String>[] streams; // B012
    private Map<String, Part> parts;

    Fields(String key) {
      super(key);
    }
  }

  @Workflow
  public static void run() {
    new Entity("anonymous") {}; // B011
  }
}
