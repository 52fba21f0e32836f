import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.*;

/** What exists for threads or for tests gives the plain answer, or aborts. */
public class Main extends Boxes {
  static final ReentrantReadWriteLock SHARED = new ReentrantReadWriteLock();
  static final ReentrantReadWriteLock OTHER = new ReentrantReadWriteLock();

  @Workflow
  public static int locksThatAreHeldAcrossCalls() {
    Lock own = new ReentrantLock();
    SHARED.readLock().lock();
    int sum = a().tick() + b().tick();
    SHARED.readLock().unlock();
    if (SHARED.writeLock().tryLock() && own.tryLock()) {
      own.lock();
      sum += c().tick();
      own.unlock();
      own.unlock();
      SHARED.writeLock().unlock();
    }
    return sum;
  }

  static class Drawer {
    private transient Lock lock;

    Lock lock() {
      if (lock == null) {
        lock = new ReentrantLock();
      }
      return lock;
    }
  }

  static class Till extends Entity {
    final Drawer drawer = new Drawer();

    Till(String key) {
      super(key);
    }

    Drawer drawer() {
      return drawer;
    }
  }

  @Workflow
  public static int lockThatACopyMakesOnFirstUse() {
    Till till = Entity.find(Till.class, "till").orElseGet(() -> new Till("till"));
    Drawer drawer = till.drawer();
    drawer.lock().lock();
    int sum = a().tick() + b().tick();
    drawer.lock().unlock();
    return sum;
  }

  @Workflow
  public static String constantsThatAreTried() {
    SHARED.readLock().lock();
    a().tick();
    String tries = SHARED.writeLock().tryLock() + " " + OTHER.writeLock().tryLock();
    b().tick();
    OTHER.writeLock().unlock();
    SHARED.readLock().unlock();
    return tries;
  }

  // > shares
  @Workflow
  public static String unlockedTwice() {
    Lock lock = new ReentrantLock();
    lock.lock();
    lock.unlock();
    try {
      lock.unlock();
      return a().name();
    } catch (IllegalMonitorStateException e) {
      return "threw";
    }
  }

  // > shares
  @Workflow
  public static boolean upgraded() {
    ReadWriteLock lock = new ReentrantReadWriteLock();
    lock.readLock().lock();
    a().tick();
    return lock.writeLock().tryLock();
  }

  @Workflow
  public static BigDecimal updated() {
    AtomicReference<BigDecimal> total = new AtomicReference<>(BigDecimal.ONE);
    total.updateAndGet(sum -> sum.add(BigDecimal.valueOf(a().tick())));
    return total.accumulateAndGet(BigDecimal.TEN, BigDecimal::multiply);
  }

  // > aborts
  @Workflow
  public static int asserted() {
    assert a().tick() < 0 : "not negative";
    return 0;
  }
}
