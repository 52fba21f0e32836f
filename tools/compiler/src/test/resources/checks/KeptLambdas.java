import baton.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

public class KeptLambdas {
  static int counter;
  static final Random DICE = new Random(7);

  static final Collector<String, ?, Integer> COUNTED = Collectors.summingInt(s -> ++counter); // B001
  static final Collector<String, ?, Integer> DRAWN =
      Collectors.collectingAndThen(Collectors.toList(), list -> DICE.nextInt()); // B001
  static final Optional<IntSupplier> NEXT = Optional.of(() -> counter++); // B001

  // These run only while the class is initialised.
  static final Map<String, Integer> NUMBERED =
      Stream.of("a", "b").collect(Collectors.toMap(s -> s, s -> ++counter));
  static final List<Integer> ROLLS = Stream.of(6, 6).map(sides -> DICE.nextInt(sides)).toList();

  @Workflow
  public static int run(List<String> names) {
    return names.stream().collect(COUNTED) + names.stream().collect(DRAWN) + NEXT.get().getAsInt()
        + NUMBERED.size() + ROLLS.size();
  }
}
