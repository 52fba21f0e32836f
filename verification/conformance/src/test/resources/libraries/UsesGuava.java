import baton.*;
import com.google.common.base.*;
import com.google.common.collect.*;
import java.util.Date;
import java.util.List;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.*;

public class UsesGuava {
  static final ImmutableMap<String, Integer> PRICES = ImmutableMap.of("tea", 3, "jam", 5);

  static class Shop extends Entity {
    final ListMultimap<String, Integer> sales = ArrayListMultimap.create();
    final AtomicLong serial = new AtomicLong();
    final Lock lock = new ReentrantLock();
    final ConcurrentHashMap<String, Integer> stock = new ConcurrentHashMap<>();
    final List<Integer> listeners = new CopyOnWriteArrayList<>();
    ImmutableMap<String, Integer> prices = PRICES;
    Date due = new Date(0);

    Shop(String key) {
      super(key);
    }

    synchronized String sell(int count) {
      lock.lock();
      try {
        sales.put("tea", count);
        stock.put("after " + serial.incrementAndGet(), count);
        for (String name : stock.keySet()) {
          stock.computeIfPresent(name, (_, left) -> left == count ? left : null);
        }
        listeners.add(count);
        listeners.forEach(listeners::add);
        Preconditions.checkArgument(count < 10, "%s is too many", count);
        return "" + sales + stock + listeners;
      } finally {
        lock.unlock();
      }
    }
  }

  @Workflow
  public static void open() {
    new Shop("a");
    new Shop("b");
  }

  @Workflow
  public static List<Object> sell(Shop a, Shop b, int count) {
    String sold = a.sell(count);
    b.prices =
        ImmutableMap.<String, Integer>builder().putAll(a.prices).put("new", count).build();
    b.due = new Date(b.due.getTime() + count);
    return List.of(sold, Joiner.on("+").join(b.prices.keySet()), b.prices, a.serial, b.due.getTime());
  }
}
