/** What is put in an array that no entity holds is in no entity's state. */
public class Main extends Boxes {
  static class Row {
    List<String> items;
    int count;
  }

  static class Cart extends Entity {
    final List<String> items = new ArrayList<>();

    Cart(String key) {
      super(key);
    }

    List<String> items() {
      return items;
    }

    int add() {
      items.add("tea");
      return items.size();
    }
  }

  static class Office extends Entity {
    final Row[] shelf = new Row[1];
    Row[] kept;

    Office(String key, Row[] kept) {
      super(key);
      this.kept = kept;
    }

    int reportThenAdd() {
      return count(rows("x")) + cart("x0").add();
    }

    void shelve() {
      shelf[0] = new Row();
      a().tick();
      shelf[0].items = cart("shelved").items();
    }

    Object shelveAndShow() {
      Row row = new Row();
      Arrays.fill(shelf, row);
      a().tick();
      return row;
    }

    int reportInSortedMaps() {
      Object[] groups = new Object[1];
      Map<String, Object> group = new TreeMap<>();
      groups[0] = group;
      a().tick();
      group.put("first", cart("x1").items());
      group.put("second", "");
      group.put("second", cart("x2").items());
      return group.size();
    }

    int bump() {
      return ++kept[0].count;
    }

    @Workflow(readOnly = true)
    public int group() {
      Row[] groups = new Row[2];
      groups[0] = new Row();
      groups[1] = new Row();
      for (Box box : all()) {
        int value = box.get();
        groups[value % 2].count += value;
      }
      return groups[0].count;
    }

    @Workflow(readOnly = true)
    public int passThenAdd(boolean passes) {
      List<Integer> draft = new ArrayList<>();
      if (passes) {
        sizer().sizeOf(draft);
      }
      draft.add(b().get());
      return draft.size();
    }
  }

  static class Sizer extends Entity {
    Sizer(String key) {
      super(key);
    }

    int sizeOf(List<?> list) {
      return list.size();
    }
  }

  static Sizer sizer() {
    return Entity.get(Sizer.class, "s");
  }

  static Cart cart(String key) {
    return Entity.find(Cart.class, key).orElseGet(() -> new Cart(key));
  }

  static Office office() {
    return Entity.get(Office.class, "o");
  }

  static Row[] rows(String prefix) {
    Row[] rows = new Row[3];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = new Row();
      rows[i].items = cart(prefix + i).items();
    }
    return rows;
  }

  static int count(Row[] rows) {
    return Arrays.stream(rows).mapToInt(row -> row.items.size()).sum();
  }

  @Workflow
  public static int filledThenHandedOver() {
    new Sizer("s");
    Row[] rows = new Row[2];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = new Row();
    }
    return new Office("o", rows).bump();
  }

  @Workflow
  public static Row[] report() {
    return rows("x");
  }

  @Workflow
  public static int addAfterTheReport() {
    return cart("x0").add() + cart("x1").add() + cart("x2").add();
  }

  @Workflow
  public static int reportInAnEntity() {
    return office().reportThenAdd();
  }

  @Workflow
  public static int reportInSortedMaps() {
    return office().reportInSortedMaps();
  }

  // > Main.addAfterTheReport
  // > Office/o.group
  // > Office/o.passThenAdd [true]

  @Workflow
  public static void copyInAStoredArray() {
    office().shelve();
  }

  // > shares
  @Workflow
  public static int itsOriginalIsPinned() {
    return cart("shelved").add();
  }

  // > shares
  @Workflow
  public static int elementOfAStoredArrayIsNotMoved() {
    return ++((Row) office().shelveAndShow()).count;
  }
}
