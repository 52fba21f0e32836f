/** Honest work close to the limits commits, and the same work just beyond them does not. */
public class Main extends Boxes {
  static int spin(int outer, int inner) {
    int sum = a().tick();
    for (int i = 0; i < outer; i++) {
      sum += turns(inner);
    }
    return sum;
  }

  static int turns(int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += i ^ sum;
    }
    return sum;
  }

  @Workflow
  public static int ninetyNineMillionTurns() {
    return spin(99_000, 1_000);
  }

  // > exceeds
  @Workflow
  public static int aHundredAndOneMillionTurns() {
    return spin(101_000, 1_000);
  }

  static int megabytes(int count) {
    int sum = a().tick();
    for (int i = 0; i < count; i++) {
      sum += new long[1 << 17].length;
    }
    return sum;
  }

  @Workflow
  public static int sixtyThreeMegabytes() {
    return megabytes(63);
  }

  // > exceeds
  @Workflow
  public static int sixtyFiveMegabytes() {
    return megabytes(65);
  }

  @Workflow
  public static int countingInASmallMap() {
    Map<Integer, Integer> counts = new HashMap<>();
    for (int i = a().pass(0); i < 2_000_000; i++) {
      counts.merge(i % 10, 1, Integer::max);
    }
    return counts.size();
  }

  @Workflow
  public static int parsingALongText() {
    String text = "field,".repeat(a().pass(100_000));
    int fields = 0;
    for (int at = text.indexOf(','); at >= 0; at = text.indexOf(',', at + 1)) {
      fields++;
    }
    return fields + text.split(",").length + text.replaceAll("[aeiou]+", "<$0>").length();
  }

  @Workflow
  public static long sortingAndStreaming() {
    List<Integer> numbers =
        IntStream.range(0, a().pass(200_000))
            .map(i -> i * 7919 % 10_007)
            .boxed()
            .collect(Collectors.toList());
    Collections.sort(numbers);
    return numbers.stream().distinct().count() + LongStream.range(0, 5_000_000).sum();
  }

  @Workflow
  public static String moneyAndLargeNumbers() {
    BigDecimal total = BigDecimal.ZERO;
    for (int i = a().pass(0); i < 200_000; i++) {
      total = total.add(new BigDecimal("0.07").multiply(BigDecimal.valueOf(i)));
    }
    BigInteger factorial = BigInteger.ONE;
    for (int i = 2; i <= 3_000; i++) {
      factorial = factorial.multiply(BigInteger.valueOf(i));
    }
    return total + " " + factorial.toString().length() + BigInteger.TWO.pow(100_000).bitLength();
  }

  @Workflow
  public static int aListThatHoldsItselfStillPrints() {
    List<Object> list = new ArrayList<>();
    list.add(list);
    return list.toString().length();
  }
}
