/** Where Baton cannot do as the JDK does, it aborts. */
public class Main extends Boxes {
  // > forbidden
  @Workflow
  public static long bitsOfANan() {
    return Double.doubleToRawLongBits(a().echo(Double.longBitsToDouble(0x7FF8_0000_0000_0123L)));
  }

  // > forbidden
  @Workflow
  public static int bitsOfAComputedNan() {
    return Float.floatToRawIntBits(0f / a().pass(0));
  }

  @Workflow
  public static String bitsOfNumbers() {
    double nan = a().echo(Double.longBitsToDouble(0x7FF8_0000_0000_0123L));
    return Double.doubleToLongBits(nan) + " " + Double.doubleToRawLongBits(a().echo(-0.0))
        + Float.floatToRawIntBits(a().echo(1e-40f)) + Math.copySign(1f, -2f);
  }

  static String removingWhile(Consumer<List<Integer>> change, int when) {
    List<Integer> list = new ArrayList<>(List.of(1, 2, 3, 4));
    List<Integer> tested = new ArrayList<>();
    try {
      list.removeIf(
          n -> {
            tested.add(n);
            if (tested.size() == a().pass(when)) {
              change.accept(list);
            }
            return n != null && n == 1;
          });
    } catch (ConcurrentModificationException e) {
      tested.add(-1);
    }
    return "" + list + tested;
  }

  @Workflow
  public static String changesInsideRemoveIf() {
    return removingWhile(list -> list.set(1, 7), 3)
        + removingWhile(list -> list.set(3, 1), 2)
        + removingWhile(list -> list.add(9), 2)
        + removingWhile(List::clear, 4);
  }

  // > shares
  @Workflow
  public static String removalInsideRemoveIf() {
    return removingWhile(list -> list.remove(0), 2);
  }

  @Workflow
  public static String nullAmongTheValuesOfAFixedMap() {
    try {
      return "" + a().echo(Map.of(1, 2, 3, 4)).values().contains(null);
    } catch (NullPointerException e) {
      return "refused";
    }
  }

  @Workflow
  public static String localesWithNoLanguageTag() {
    return b().echo(List.of(Locale.of("en_US"), Locale.of("en", "USA"), Locale.of("no", "NO", "NY")))
        + " " + a().echo(Locale.CANADA_FRENCH);
  }

  // > shares
  @Workflow
  public static boolean patternWhoseFlagsChangeHalfWay() {
    return a().echo(java.util.regex.Pattern.compile("a(?i)b")).matcher("AB").matches();
  }

  @Workflow
  public static boolean patternWithFlagsAtItsStart() {
    return a().echo(java.util.regex.Pattern.compile("(?i)(?s)a.(?-i:b)")).matcher("A\nb").matches();
  }

  @Workflow
  public static String ownMessageThatSoundsLikeTheJvms() {
    try {
      return Objects.requireNonNull(a().<String>echo(null), "Cannot pay because the cart is null");
    } catch (NullPointerException e) {
      return e.getMessage();
    }
  }

  static class Stubborn implements Predicate<Integer> {
    @Override
    public boolean test(Integer number) {
      return true;
    }

    @Override
    public Predicate<Integer> negate() {
      return number -> number > 0;
    }
  }

  @Workflow
  public static boolean notUsesAnOwnNegate() {
    return Predicate.not(new Stubborn()).test(a().tick());
  }
}
