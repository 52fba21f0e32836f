/** Collections call lambdas while they are half way through a change. */
public class Main extends Boxes {
  static class Table extends Entity {
    final Map<String, Integer> hashed = new HashMap<>();
    final Map<String, Integer> sorted = new TreeMap<>();
    final List<Integer> list = new ArrayList<>(List.of(1, 2, 3, 4));
    final Set<Integer> set = new LinkedHashSet<>(List.of(4, 3, 2, 1));
    final int[] cells = new int[3];

    Table(String key) {
      super(key);
    }

    @Workflow
    public String computes(boolean fails) {
      for (Map<String, Integer> map : List.of(hashed, sorted)) {
        map.computeIfAbsent("x", _ -> a().tick());
        map.compute("y", (_, old) -> old == null ? b().tick() : null);
        map.merge("x", 1, (old, one) -> old + c().add(one));
        map.computeIfPresent("x", (_, old) -> a().add(old % 5));
      }
      sorted.replaceAll((_, old) -> old + b().tick());
      sorted.forEach((name, number) -> c().note(name + number));
      a().failIf(fails);
      return new TreeMap<>(hashed) + "" + sorted;
    }

    @Workflow
    public String bulk(boolean fails) {
      list.replaceAll(n -> n + a().tick());
      list.removeIf(n -> n % 3 == b().pass(0));
      list.add(c().tick());
      set.removeIf(n -> n == a().pass(3));
      set.forEach(b()::add);
      Arrays.setAll(cells, n -> cells[n] + c().tick());
      a().failIf(fails);
      return list + "" + set + Arrays.toString(cells);
    }

    @Workflow
    public String failsHalfWay() {
      list.addAll(List.of(5, 6, 7));
      String out = "";
      try {
        list.replaceAll(n -> n + a().failIf(n == 6));
      } catch (Oops e) {
        out += list;
      }
      try {
        list.removeIf(n -> a().failIf(n == 7) > 0);
      } catch (Oops e) {
        out += list;
      }
      try {
        set.removeIf(n -> a().failIf(n == 1) > 0);
      } catch (Oops e) {
        out += set;
      }
      return out;
    }

    @Workflow
    public String changedFromWithin(Table other) {
      String out = "";
      try {
        hashed.computeIfAbsent(Request.id(), _ -> other.callBack(this));
      } catch (ConcurrentModificationException e) {
        out += "map ";
      }
      try {
        list.forEach(_ -> other.callBack(this));
      } catch (ConcurrentModificationException e) {
        out += "list ";
      }
      return out + list.size() + hashed.size();
    }

    @Workflow
    public String seenFromWithin(Table other) {
      List<String> views = new ArrayList<>();
      list.removeIf(n -> views.add(other.peek(this)) && n % 2 == 0);
      list.replaceAll(n -> views.add(other.peek(this)) ? n + 1 : n);
      return views.toString();
    }

    int callBack(Table table) {
      return table.grow();
    }

    int grow() {
      list.add(0);
      hashed.put("grown" + hashed.size(), 0);
      return 1;
    }

    String peek(Table table) {
      return table.show();
    }

    String show() {
      return list.toString();
    }
  }

  @Workflow
  public static void open() {
    new Table("t");
    new Table("u");
  }

  // > aborts Table/t.computes [true]
  // > Table/t.computes [false]
  // > Table/t.computes [false]
  // > aborts Table/t.bulk [true]
  // > Table/t.bulk [false]
  // > Table/t.failsHalfWay
  // > Table/t.changedFromWithin ["u"]
  // > Table/u.seenFromWithin ["t"]
  @Workflow
  public static String regularExpression() {
    return java.util.regex.Pattern.compile("[abc]")
        .matcher("a-c")
        .replaceAll(match -> Entity.get(Box.class, match.group()).name());
  }
}
