/** The less usual classes that arguments may be declared with. */
public class Main extends Boxes {
  enum Size {
    SMALL,
    LARGE
  }

  // > Main.optionals [1, null, 2.5, ["a", null], "a"]
  // > Main.optionals [null, 7, null, [], "b"]
  @Workflow
  public static String optionals(
      OptionalInt i, OptionalLong l, OptionalDouble d, Deque<Optional<String>> all, Box box) {
    return box.note("" + i + l + d + all);
  }

  // > Main.containers [["LARGE", "SMALL"], {"LARGE": [1], "SMALL": []}, [1, 2], [3], "a"]
  @Workflow
  public static String containers(
      EnumSet<Size> set,
      EnumMap<Size, List<Long>> map,
      Stack<Integer> stack,
      Vector<Integer> vector,
      Box box) {
    stack.push(box.tick());
    return box.note("" + set + EnumSet.complementOf(set) + map + stack + vector);
  }
}
