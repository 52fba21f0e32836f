import baton.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

public class Identities {
  static class Plain {}

  static class Wrapped {
    @Override
    public int hashCode() {
      return super.hashCode(); // B008
    }
  }

  @Workflow
  public static String run(int[] numbers) {
    Plain plain = new Plain();
    Runnable task = () -> {};
    System.identityHashCode("a"); // B008
    new Object().hashCode(); // B008
    new Object().toString(); // B008
    plain.hashCode(); // B008
    String.valueOf(plain); // B008
    Objects.hashCode(plain); // B008
    new StringBuilder().append(plain); // B008
    task.hashCode(); // B008
    List.of(plain).get(0).toString(); // B008
    numbers.hashCode(); // B008
    Identities.class.hashCode(); // B008
    new IdentityHashMap<Plain, String>(); // B008
    new Wrapped();
    String text = "numbers: " + numbers; // B008
    return "plain: " + plain; // B008
  }
}
