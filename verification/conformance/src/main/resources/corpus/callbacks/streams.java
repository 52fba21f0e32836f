/** A stream's laziness, order and short circuits show in the calls that it makes. */
public class Main extends Boxes {
  @Workflow
  public static List<String> oneElementAtATime() {
    Box log = c();
    return all().stream()
        .peek(box -> log.note("peek " + box))
        .filter(Box::odd)
        .map(box -> log.note(box.name()))
        .toList();
  }

  @Workflow
  public static String shortCircuits() {
    return all().stream().anyMatch(Box::odd)
        + " "
        + all().stream().map(Box::tick).filter(n -> n > 10).findFirst()
        + all().stream().allMatch(box -> box.tick() < 10)
        + all().stream().takeWhile(box -> box.tick() < 100).count();
  }

  @Workflow
  public static long countSkipsTheMapping() {
    return all().stream().map(Box::tick).count() + a().get();
  }

  @Workflow
  public static List<String> endlessButLimited() {
    return Stream.iterate(a(), Box::next).map(Box::name).skip(1).limit(4).toList();
  }

  @Workflow
  public static int generated() {
    Box box = b();
    return IntStream.generate(box::tick).limit(3).sum()
        + IntStream.iterate(0, n -> n < box.pass(3), n -> n + a().pass(1)).sum();
  }

  @Workflow
  public static List<Integer> nested() {
    return all().stream()
        .flatMap(outer -> all().stream().map(inner -> outer.add(inner.get() % 3)))
        .distinct()
        .sorted()
        .toList();
  }

  @Workflow
  public static String primitives() {
    return all().stream().mapToLong(Box::tickWide).summaryStatistics().getMax()
        + " "
        + all().stream().mapToDouble(Box::half).average().orElseThrow()
        + Arrays.toString(IntStream.range(0, 3).map(n -> a().add(n)).toArray());
  }

  @Workflow
  public static int reduces() {
    return all().stream().reduce(0, (sum, box) -> box.add(sum % 7), Integer::sum)
        + all().stream()
            .<Integer>mapMulti(
                (box, sink) -> {
                  sink.accept(box.tick());
                  sink.accept(box.tick());
                })
            .reduce((x, y) -> a().pass(x - y))
            .orElseThrow();
  }

  @Workflow
  public static String pipelineWaitsAcrossACall() {
    List<Box> boxes = new ArrayList<>(all());
    Stream<String> names = boxes.stream().map(Box::name);
    a().add(10);
    boxes.add(a());
    return names.collect(Collectors.joining(b().name()));
  }

  @Workflow
  public static String pulledByAnIterator() {
    Iterator<String> names = all().stream().map(Box::name).iterator();
    String out = "";
    while (names.hasNext()) {
      out += b().tick() + names.next();
    }
    return out;
  }

  @Workflow
  public static String exceptionLeavesThePipeline() {
    List<Integer> done = new ArrayList<>();
    try {
      all().stream().map(box -> box.failIf(box == c())).forEach(done::add);
    } catch (Oops e) {
      done.add(a().tick());
    }
    return done.toString();
  }

  @Workflow
  public static int localEffectsHappenOnce() {
    int[] turns = {0};
    StringBuilder trail = new StringBuilder();
    int sum =
        all().stream()
            .mapToInt(
                box -> {
                  turns[0]++;
                  trail.append('<');
                  try {
                    return box.tick();
                  } finally {
                    trail.append('>');
                  }
                })
            .sum();
    return sum * 1000 + turns[0] * 100 + trail.length();
  }

  @Workflow
  public static List<Box> creates() {
    return IntStream.range(0, 3).mapToObj(n -> new Box(Request.id() + n, a().tick())).toList();
  }

  @Workflow
  public static List<Integer> gathers() {
    return all().stream()
        .gather(Gatherers.scan(() -> 0, (Integer sum, Box box) -> sum + box.tick()))
        .toList();
  }

  // > aborts
  @Workflow
  public static int aborts() {
    return all().stream().mapToInt(box -> box.failIf(box == c())).sum();
  }
}
