import baton.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

public class Initialisers {
  static class Bank extends Entity {
    Bank(String key) {
      super(key);
    }
  }

  static final Bank FOUND = Entity.get(Bank.class, "bank"); // B002
  static final Bank MADE = new Bank("other"); // B002
  static final String FIRST = firstId();
  static final long STARTED = System.currentTimeMillis(); // B005
  static final Function<String, Bank> LATER = key -> Entity.get(Bank.class, key);

  static String firstId() {
    return Request.id(); // B002
  }

  @Workflow
  public static String run() {
    return FIRST + LATER.apply("bank");
  }
}
