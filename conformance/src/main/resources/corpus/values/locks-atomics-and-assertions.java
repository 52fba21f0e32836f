import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.*;

/** What exists for threads or for tests gives the plain answer, or aborts. */
public class Main extends Boxes {
  static final ReentrantReadWriteLock SHARED = new ReentrantReadWriteLock();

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
