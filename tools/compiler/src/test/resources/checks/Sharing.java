import baton.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

public class Sharing {
  static class Note {
    String text;
  }

  record Parcel(List<String> contents) {}

  static class Cart extends Entity {
    final List<String> items = new ArrayList<>();
    final Map<String, List<String>> shelves = new HashMap<>();
    final int[] counts = new int[4];
    final Note note = new Note();
    List<String> kept = new ArrayList<>();
    List<String> borrowed = new ArrayList<>();
    Cart friend;

    Cart(String key) {
      super(key);
    }

    List<String> items() {
      return items;
    }

    void keep(List<String> list) {
      kept = list;
    }

    void receive(Parcel parcel) {}

    void copyInto(List<String> out) {
      out.addAll(items); // B016
    }

    void emptyOut(List<String> theirs) {
      theirs.clear(); // B016
    }

    void each(Consumer<String> action) {
      items.forEach(action);
    }

    void reachOver(Cart other) {
      other.items.add("x"); // B016
      friend.items().remove(0); // B016
      other.emptyOut(items);
    }

    void giveAndChange(Cart other) {
      other.keep(items);
      items.add("late"); // B016
    }

    void borrow(Cart other) {
      borrowed = other.items;
    }

    void addToBorrowed() {
      borrowed.add("x"); // B016
    }
  }

  static class Club extends Entity {
    private final Set<String> members;

    Club(String key, Set<String> members) {
      super(key);
      this.members = members;
    }

    @Workflow
    public void join(String name) {
      members.add(name); // B016
    }
  }

  @Workflow
  public static void oneSetForTwo() {
    Set<String> members = new HashSet<>();
    new Club("chess", members);
    new Club("go", members);
  }

  static void append(List<String> list) {
    list.add("x"); // B016
  }

  static void appendTo(Cart cart) {
    cart.items.add("x"); // B016
  }

  @Workflow
  public static void throughAliases(Cart cart, List<Cart> carts) {
    cart.items.add("x"); // B016
    List<String> alias = cart.items();
    alias.clear(); // B016
    cart.counts[0]++; // B016
    cart.note.text = "x"; // B016
    cart.shelves.get("a").add("x"); // B016
    cart.shelves.keySet().remove("a"); // B016
    Collections.sort(cart.items()); // B016
    Arrays.fill(cart.counts, 0); // B016
    cart.items.iterator().remove(); // B016
    append(cart.items);
    appendTo(cart);
    Entity.get(Cart.class, "c").items.add("x"); // B016
    carts.forEach(each -> each.items.add("x")); // B016
    for (var entry : cart.shelves.entrySet()) {
      entry.getValue().add("x"); // B016
    }
  }

  @Workflow
  public static void afterPassing(Cart cart, List<Cart> carts) {
    List<String> list = new ArrayList<>();
    cart.keep(list);
    list.add("x"); // B016

    List<String> wrapped = new ArrayList<>();
    cart.receive(new Parcel(wrapped));
    wrapped.add("x"); // B016

    List<String> reused = new ArrayList<>();
    for (Cart each : carts) {
      reused.add("x"); // B016
      each.keep(reused);
    }
  }

  @Workflow
  public static int outParameters(Cart cart) {
    List<String> out = new ArrayList<>();
    cart.copyInto(out);
    List<String> captured = new ArrayList<>();
    cart.each(item -> captured.add(item)); // B016
    int[] total = {0};
    cart.each(item -> total[0]++); // B016
    return out.size();
  }
}
