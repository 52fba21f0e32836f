public class Main extends Boxes {
  static class Lists extends Entity {
    final ArrayList<Integer> array = new ArrayList<>(List.of(5, 1, 4, 2, 3));
    final LinkedList<Integer> linked = new LinkedList<>(array);
    final List<Integer> readOnly = Collections.unmodifiableList(array);
    final List<List<Integer>> fixed =
        List.of(
            List.of(),
            List.of(1),
            Collections.emptyList(),
            Collections.singletonList(null),
            Collections.nCopies(2, 7),
            Stream.of(1, null).toList(),
            Arrays.asList(1, 2));

    Lists(String key) {
      super(key);
    }

    @Workflow
    public String churn(boolean fails) {
      for (List<Integer> list : List.of(array, linked)) {
        list.add(a().tick());
        list.add(1, null);
        list.addAll(2, List.of(8, 9, 8));
        list.remove((Integer) null);
        list.remove(0);
        list.set(1, b().tick());
        list.subList(1, 4).sort(null);
        list.subList(0, 2).clear();
        list.reversed().addFirst(6);
        list.removeAll(Set.of(9));
        list.addLast(list.removeFirst());
        Collections.swap(list, 0, 1);
        Collections.shuffle(list, new Random(3));
        Collections.addAll(list, 11, 12);
        list.retainAll(List.copyOf(list.subList(1, list.size())));
        Collections.replaceAll(list, 11, 13);
      }
      array.ensureCapacity(100);
      array.trimToSize();
      linked.push(linked.pollLast());
      linked.removeLastOccurrence(8);
      c().failIf(fails);
      return array + "" + linked + readOnly + array.equals(linked) + array.hashCode();
    }

    @Workflow
    public void clearThenFail() {
      array.clear();
      linked.clear();
      array.add(a().fail("cleared"));
    }

    @Workflow
    public String fixedOnesStayFixed() {
      String out = "";
      for (List<Integer> list : fixed) {
        try {
          list.add(1);
          out += "+";
        } catch (UnsupportedOperationException e) {
          out += "-";
        }
        try {
          out += list.contains(null);
        } catch (NullPointerException e) {
          out += "!";
        }
        try {
          list.set(0, 3);
          out += "s";
        } catch (RuntimeException e) {
          out += "-";
        }
      }
      try {
        readOnly.clear();
      } catch (UnsupportedOperationException e) {
        out += "r";
      }
      return out + fixed;
    }

    @SuppressWarnings("unchecked")
    @Workflow
    public String classes() {
      List<Integer> copy = (List<Integer>) array.clone();
      copy.add(a().tick());
      Object first = array;
      Object second = linked;
      return (first instanceof RandomAccess)
          + " "
          + (second instanceof RandomAccess)
          + (second instanceof Deque)
          + (second instanceof ArrayList)
          + (first.getClass() == ArrayList.class)
          + first.getClass().getSimpleName()
          + copy.size()
          + array.size();
    }
  }

  @Workflow
  public static void open() {
    new Lists("l");
  }
  // > aborts Lists/l.churn [true]
  // > Lists/l.churn [false]
  // > aborts Lists/l.clearThenFail
  // > Lists/l.churn [false]
  // > Lists/l.fixedOnesStayFixed
  // > Lists/l.classes
}
