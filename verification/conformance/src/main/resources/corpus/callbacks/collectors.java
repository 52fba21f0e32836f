public class Main extends Boxes {
  @Workflow
  public static Map<Boolean, List<String>> partitions() {
    return all().stream()
        .collect(
            Collectors.partitioningBy(
                Box::odd, Collectors.mapping(Box::name, Collectors.toList())));
  }

  @Workflow
  public static Map<Integer, Long> groups() {
    return all().stream()
        .collect(
            Collectors.groupingBy(box -> box.tick() % 2, Collectors.summingLong(Box::tickWide)));
  }

  @Workflow
  public static String merges() {
    return all().stream()
        .collect(
            Collectors.toMap(
                box -> box.pass(1), Box::name, (x, y) -> x + a().name() + y, TreeMap::new))
        .toString();
  }

  @Workflow
  public static String duplicateKey() {
    try {
      return "" + all().stream().collect(Collectors.toMap(box -> box.pass(1), Box::tick));
    } catch (IllegalStateException e) {
      return "duplicate " + c().get();
    }
  }

  @Workflow
  public static String tees() {
    return all().stream()
        .collect(
            Collectors.teeing(
                Collectors.summingInt(Box::tick),
                Collectors.filtering(Box::odd, Collectors.counting()),
                (sum, count) -> sum + a().name() + count));
  }

  @Workflow
  public static String ownCollector() {
    return all().stream()
        .collect(
            Collector.of(
                () -> new StringBuilder(a().name()),
                (text, box) -> text.append(box.name()),
                StringBuilder::append,
                text -> text + b().name()));
  }

  @Workflow
  public static List<Integer> threeArguments() {
    return all().stream()
        .collect(ArrayList::new, (list, box) -> list.add(box.tick()), ArrayList::addAll);
  }

  static class Report extends Entity {
    Map<Integer, List<String>> groups;
    Set<String> names;
    List<Integer> numbers;
    Map<String, Integer> table;
    Deque<String> queue;
    Map<Boolean, List<Integer>> halves;
    List<String> fixed;

    Report(String key) {
      super(key);
      groups = all().stream().map(Box::name).collect(Collectors.groupingBy(String::length));
      names = all().stream().map(Box::name).collect(Collectors.toSet());
      numbers = all().stream().map(Box::tick).collect(Collectors.toList());
      table = all().stream().collect(Collectors.toMap(Box::key, Box::tick));
      queue = names.stream().sorted().collect(Collectors.toCollection(ArrayDeque::new));
      halves = numbers.stream().collect(Collectors.partitioningBy(n -> n > 10));
      fixed = Stream.of("x", null).toList();
    }

    @Workflow
    public int change(boolean fails) {
      groups.values().forEach(group -> group.add("more"));
      names.add(a().name());
      numbers.add(0, 1);
      table.merge("a", 1, Integer::sum);
      queue.addFirst("q");
      halves.get(true).add(7);
      return b().failIf(fails) + numbers.size() + fixed.indexOf(null);
    }
  }

  @Workflow
  public static void collectedIntoFields() {
    new Report("r");
  }

  @Workflow
  public static int changedWhereItWasCollected() {
    Report report = new Report(Request.id());
    return report.change(false);
  }
  // > aborts Report/r.change [true]
  // > Report/r.change [false]
}
