/** Collections that the JDK makes, kept in fields and asked what they are. */
public class Main extends Boxes {
  enum Kind {
    A,
    B
  }

  static class Keeper extends Entity {
    final List<Object> kept = new ArrayList<>();

    Keeper(String key) {
      super(key);
      TreeMap<Integer, String> tree = new TreeMap<>(Map.of(1, "x", 2, "y"));
      List<Integer> base = List.of(3, 1, 2);
      Collections.addAll(
          kept,
          Collections.emptyMap(),
          Collections.emptySet(),
          Collections.singletonMap(1, null),
          Collections.singleton(null),
          Collections.unmodifiableSet(new LinkedHashSet<>(base)),
          Collections.unmodifiableSortedMap(new TreeMap<>(tree)),
          Collections.unmodifiableNavigableSet(new TreeSet<>(base)),
          Collections.unmodifiableCollection(new ArrayDeque<>(base)),
          Collections.emptySortedSet(),
          base.subList(0, 2),
          base.reversed(),
          base.stream().collect(Collectors.toUnmodifiableList()),
          base.stream().limit(1).collect(Collectors.toUnmodifiableMap(n -> n, n -> n)),
          base.stream().collect(Collectors.partitioningBy(n -> n > 1)),
          base.stream()
              .collect(
                  Collectors.groupingBy(
                      n -> Kind.values()[n % 2],
                      () -> new EnumMap<>(Kind.class),
                      Collectors.toList())),
          Collections.newSetFromMap(new TreeMap<>()),
          Collections.list(Collections.enumeration(base)),
          tree.firstEntry(),
          new AbstractMap.SimpleEntry<>(1, 2),
          new AbstractMap.SimpleImmutableEntry<>(1, 2),
          Map.ofEntries(Map.entry(1, 2)),
          EnumSet.allOf(Kind.class),
          HashMap.newHashMap(4),
          Collections.asLifoQueue(new ArrayDeque<>(base)));
    }

    @SuppressWarnings("unchecked")
    @Workflow
    public List<String> probe(boolean fails) {
      List<String> out = new ArrayList<>();
      for (Object thing : kept) {
        String line =
            thing
                + (thing instanceof List ? "L" : "")
                + (thing instanceof Set ? "S" : "")
                + (thing instanceof SortedSet || thing instanceof SortedMap ? "O" : "");
        try {
          if (thing instanceof Collection<?> all && !(thing instanceof EnumSet)) {
            ((Collection<Integer>) all).add(7);
          } else if (thing instanceof Map.Entry<?, ?> entry) {
            ((Map.Entry<?, Integer>) entry).setValue(7);
          }
        } catch (UnsupportedOperationException e) {
          line += "!";
        }
        out.add(line);
      }
      a().failIf(fails);
      return out;
    }
  }

  @Workflow
  public static void open() {
    new Keeper("k");
  }

  // > aborts Keeper/k.probe [true]
  // > Keeper/k.probe [false]
  @Workflow
  public static String castsToTheUsualClasses() {
    ArrayList<Integer> list =
        (ArrayList<Integer>) Stream.of(a().tick()).collect(Collectors.toList());
    HashMap<Integer, Integer> map =
        (HashMap<Integer, Integer>) list.stream().collect(Collectors.toMap(n -> n, n -> n));
    AbstractList<Integer> general = list;
    Object linked = new LinkedList<>(list);
    b().tick();
    return general
        + ""
        + map
        + (linked instanceof AbstractSequentialList)
        + ((Object) new ArrayDeque<>() instanceof AbstractCollection)
        + ((Object) new TreeSet<>() instanceof AbstractSet)
        + ((Object) new LinkedHashSet<>() instanceof HashSet);
  }

  @Workflow
  public static int throughAbstractClasses() {
    AbstractSet<Integer> set = new HashSet<>();
    AbstractMap<Integer, Integer> map = new TreeMap<>();
    AbstractQueue<Integer> queue = new PriorityQueue<>();
    AbstractSequentialList<Integer> list = new LinkedList<>();
    set.add(a().tick());
    map.put(1, b().tick());
    queue.add(c().tick());
    list.add(1);
    return set.size() + map.get(1) + queue.remove() + list.get(0);
  }

  @Workflow
  public static List<String> namesOfClasses() {
    Class<?> type = new HashMap<>().getClass();
    return List.of(
        type.getName(),
        type.getTypeName(),
        type.getCanonicalName(),
        type.getPackageName(),
        TreeSet[].class.getTypeName(),
        TreeSet[].class.getPackageName());
  }
}
