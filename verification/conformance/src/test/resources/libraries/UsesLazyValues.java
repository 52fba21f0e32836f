import baton.*;
import java.util.*;
import tools.Library.*;

public class UsesLazyValues {
  static final Lazy<Integer> BUILDS_ON_ANOTHER = new Lazy<>(() -> UsesLazyValues.TABLE.get().size());
  static final Lazy<List<String>> TABLE = new Lazy<>(() -> new ArrayList<>(List.of("a", "b")));
  static final Lazy<Random> DICE = new Lazy<>(() -> new Random(1));
  static final Lazy<String> OF_THE_REQUEST = new Lazy<>(UsesLazyValues::requestOrNone);
  static final Deque<String> QUEUE = new ArrayDeque<>(List.of("x", "y"));
  static final Lazy<String> TAKES = new Lazy<>(() -> List.of(QUEUE).getFirst().pop());
  static final Lazy<Boolean> ASKS_FOR_STATE = new Lazy<>(() -> UsesLazyValues.WATCHED.isEvaluated());
  static final Lazy<String> WATCHED = new Lazy<>(() -> "watched");
  static final Once ONCE = new Once();

  static class Shelf extends Entity {
    List<String> kept;

    Shelf(String key) {
      super(key);
    }

    boolean keep(List<String> table) {
      boolean isSame = kept == table;
      kept = table;
      return isSame;
    }
  }

  static String requestOrNone() {
    try {
      return Request.id();
    } catch (RuntimeException e) {
      return "none";
    }
  }

  @Workflow
  public static void open() {
    new Shelf("s");
  }

  @Workflow
  public static Object run(Shelf shelf, String what) {
    return switch (what) {
      case "change" -> TABLE.get().add("lost");
      case "state" -> TABLE.isEvaluated();
      case "dice" -> DICE.get().nextInt();
      case "request" -> OF_THE_REQUEST.get();
      case "take" -> TAKES.get();
      case "watched" -> WATCHED.get() + ASKS_FOR_STATE.get();
      case "once" -> ONCE.get();
      default -> "" + shelf.keep(TABLE.get()) + BUILDS_ON_ANOTHER.get() + List.copyOf(QUEUE);
    };
  }
}
