import baton.*;
import java.time.*;
import java.util.*;
import java.util.function.*;

public class OptIns {
  static class NoEntity implements Deletable { NoEntity() {} } // B019

  static class NoRecord implements Effect<Void> { NoRecord() {} } // B019

  interface Lazy extends Timed {
    default void wakeAt(Instant due) {} // B019
  }

  static class Session extends Entity implements Lazy, Deletable {
    List<Session> itself;

    Session(String key) { super(key); }

    public void wake() {}

    public void delete() {} // B019
  }

  static class Direct extends Entity implements Deletable {
    Direct(String key) { super(key); }

    void end() { Deletable.super.delete(); } // B019
  }

  static Timed lambda() { return () -> {}; } // B019

  static class Visit {
    Map<String, Session[]> sessions; // B020
  }

  static class User extends Entity {
    Visit last;
    Predicate<Session> test;
    Deletable any; // B020

    User(String key) { super(key); }
  }
}
