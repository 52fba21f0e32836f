/** A frame may or may not have left its entity, which must make no difference to what it shows. */
public class Main extends Boxes {
  static class Owner extends Entity {
    final List<Integer> list = new ArrayList<>();
    final Object[] slots = new Object[1];
    Object kept;

    Owner(String key) {
      super(key);
    }

    List<Integer> view() {
      return Collections.unmodifiableList(list);
    }

    int grow() {
      list.add(1);
      return list.size();
    }

    void slot(Object thing) {
      slots[0] = thing;
    }

    void keepAfterFormatting(List<Integer> given) {
      List<Object> holder = new ArrayList<>();
      holder.add(given);
      a().note(String.format("%s", holder));
      kept = holder;
    }

    String show() {
      return slots[0] + " " + kept;
    }
  }

  static class Visitor extends Entity {
    Visitor(String key) {
      super(key);
    }

    int passesAListAndGoesOn() {
      a().tick();
      List<Integer> mine = new ArrayList<>(List.of(1));
      b().echo(Optional.of(mine).get());
      mine.add(2);
      return mine.size();
    }

    String formats(Owner owner) {
      a().tick();
      return String.format("%s %s", owner.view(), owner.list);
    }
  }

  static Owner owner(String key) {
    return Entity.find(Owner.class, key).orElseGet(() -> new Owner(key));
  }

  @Workflow
  public static int passesAListAndGoesOn() {
    return new Visitor(Request.id()).passesAListAndGoesOn();
  }

  @Workflow
  public static String formattingIsNotStoring() {
    return new Visitor(Request.id()).formats(owner("o")) + String.format("%s", owner("o").view());
  }

  @Workflow
  public static int soTheListStillGrows() {
    return owner("o").grow();
  }

  @Workflow
  public static void store(String from, boolean inASlot) {
    if (inASlot) {
      owner("q").slot(owner(from).view());
    } else {
      owner("q").keepAfterFormatting(owner(from).view());
    }
  }

  @Workflow
  public static String change(String from) {
    return owner(from).grow() + owner("q").show();
  }

  // > Main.store ["p", true]
  // > shares Main.change ["p"]
  // > Main.store ["r", false]
  // > shares Main.change ["r"]
}
