/** A list that was passed and changed is looked into like any other when it is stored. */
public class Main extends Boxes {
  static class Line {
    int cents;
  }

  static class Voucher extends Entity implements Deletable {
    Voucher(String key) {
      super(key);
    }
  }

  static class Cart extends Entity {
    final Line line = new Line();

    Cart(String key) {
      super(key);
    }

    Line line() {
      return line;
    }

    int sizeOf(List<?> list) {
      return list.size();
    }

    int raise() {
      return line.cents += 100;
    }
  }

  static class Order extends Entity {
    final List<Object>[] shelf = newShelf();
    List<Object> lines;

    Order(String key) {
      super(key);
    }

    void place(Cart cart, Object first, boolean asks, boolean inAnArray) {
      List<Object> draft = new ArrayList<>();
      draft.add(first);
      int size = asks ? cart.sizeOf(draft) : 0;
      draft.add(size);
      if (inAnArray) {
        shelf[0] = draft;
      } else {
        lines = draft;
      }
    }
  }

  @SuppressWarnings("unchecked")
  static List<Object>[] newShelf() {
    return (List<Object>[]) new List<?>[1];
  }

  static Cart cart(String key) {
    return Entity.find(Cart.class, key).orElseGet(() -> new Cart(key));
  }

  @Workflow
  public static void place(String key, boolean inAnArray) {
    new Order(Request.id()).place(cart(key), cart(key).line(), true, inAnArray);
  }

  @Workflow
  public static int raise(String key) {
    return cart(key).raise();
  }

  @Workflow
  public static void storeADeletable(boolean inAnArray) {
    new Order(Request.id()).place(cart("v"), new Voucher(Request.id()), true, inAnArray);
  }

  // > Main.place ["p", false]
  // > forbidden Main.raise ["p"]
  // > Main.place ["q", true]
  // > forbidden Main.raise ["q"]
  // > forbidden Main.storeADeletable [false]
  // > forbidden Main.storeADeletable [true]
}
