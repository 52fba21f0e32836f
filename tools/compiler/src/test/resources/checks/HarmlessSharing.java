import baton.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

public class HarmlessSharing {
  static class Tally {
    int total;

    void add(int amount) {
      total += amount;
    }
  }

  static class Cart extends Entity {
    final List<String> fixed = List.of("a");
    final Clerk clerk = new Clerk();
    List<String> items = new ArrayList<>();
    int count;

    class Clerk {
      void stock(List<String> more) {
        items.add("x");
        take(more);
        more.clear();
      }
    }

    Cart(String key, List<String> items) {
      super(key);
      this.items = items;
    }

    static void restock(Cart cart) {
      cart.items.add("x");
    }

    void add(String item) {
      items.add(item);
      restock(this);
      clerk.stock(new ArrayList<>());
      List.of("a").forEach(each -> items.add(each));
    }

    void take(List<String> more) {
      items.addAll(more);
    }

    List<String> copy() {
      return new ArrayList<>(items);
    }

    int sortedSize(List<String> mine) {
      Collections.sort(mine);
      return mine.size();
    }

    void handOff(Cart other) {
      other.take(items);
      items = new ArrayList<>();
      items.add("fresh");
    }

    List<String> drain() {
      List<String> drained = items;
      items = new ArrayList<>();
      return drained;
    }

    void poke(Cart caller) {
      caller.add("re-entered");
    }

    int aliasAcrossCall(Cart other) {
      List<String> alias = items;
      other.poke(this);
      alias.add("x");
      return alias.size();
    }
  }

  static void addThrough(Cart cart) {
    cart.add("x");
  }

  @Workflow
  public static int run(Cart cart, List<Cart> carts, boolean flag) {
    cart.count++;
    cart.add("x");
    addThrough(cart);
    cart.copy().add("x");
    new ArrayList<>(cart.items).clear();
    cart.sortedSize(new ArrayList<>(List.of("b", "a")));
    new Cart("moved", new ArrayList<>()).add("x");
    try {
      cart.fixed.add("refused by the list itself");
    } catch (UnsupportedOperationException expected) {
      cart.count--;
    }

    List<String> list = new ArrayList<>();
    list.add("before");
    cart.take(List.copyOf(list));
    list.add("after a copy");
    cart.take(list);
    list = new ArrayList<>();

    Tally tally = new Tally();
    for (Cart each : carts) {
      List<String> own = new ArrayList<>();
      own.add("x");
      each.take(own);
      tally.add(each.count);
      list.add("batched");
      if (list.size() == 10) {
        each.take(list);
        list = new ArrayList<>();
      }
    }

    List<String> drained = cart.drain();
    cart.add("after the drain");
    tally.add(drained.size());

    List<String> either = new ArrayList<>();
    if (flag) {
      cart.take(either);
    }
    if (!flag) {
      either.add("x");
    }
    return tally.total;
  }
}
