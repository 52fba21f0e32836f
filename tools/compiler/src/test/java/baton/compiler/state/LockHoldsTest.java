package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.program.Program;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LockHoldsTest {
  private static final Program PROGRAM =
      OneWorker.compile(
          """
          import java.util.concurrent.locks.*;
          public class Main {
            static final Lock FIRST = new ReentrantLock();
            static final Lock SECOND = new ReentrantLock();
            static final ReadWriteLock PRICES = new ReentrantReadWriteLock();
            static final ReadWriteLock STOCK = new ReentrantReadWriteLock();
            static final Lock UNPAIRED = new ReentrantReadWriteLock().writeLock();
            static Till till(String key) { return Entity.get(Till.class, key); }
            @Workflow public static void open() { new Till("a"); new Till("b"); }
            @Workflow public static void made() { new ReentrantLock().lock(); new ReentrantLock().unlock(); }
            @Workflow public static void constants() { FIRST.lock(); SECOND.unlock(); }
            @Workflow public static void stored() { till("a").lock.lock(); till("b").lock.unlock(); }
            @Workflow public static String copies() {
              till("a").lock.lock();
              till("a").release();
              return "released";
            }
            @Workflow public static String own() {
              till("a").take();
              till("a").take();
              till("a").release();
              till("a").lock.unlock();
              return "released";
            }
            @Workflow public static void ownAndOther() { till("a").take(); till("b").release(); }
            @Workflow public static void subclasses() { till("a").latch.lock(); till("b").latch.unlock(); }
            @Workflow public static String ownLatch() { return till("a").pass(till("a").latch); }
            @Workflow public static String ownTurnstile() { return till("a").turn(); }
            @Workflow public static void turnstiles() { till("a").turnstile.lock(); till("b").turnstile.unlock(); }
            @Workflow public static String upgrades() {
              ReadWriteLock one = new ReentrantReadWriteLock();
              one.readLock().lock();
              String tries = one.writeLock().tryLock() + " " + new ReentrantReadWriteLock().writeLock().tryLock();
              one.readLock().unlock();
              return tries;
            }
            @Workflow public static void leaks() { new ReentrantReadWriteLock().readLock().lock(); }
            @Workflow public static String upgradesConstants() {
              PRICES.readLock().lock();
              String tries = PRICES.writeLock().tryLock() + " " + STOCK.writeLock().tryLock();
              PRICES.readLock().unlock();
              return tries + " " + PRICES.writeLock().tryLock();
            }
            @Workflow public static boolean unpaired() {
              PRICES.readLock().lock();
              try { return UNPAIRED.tryLock(); } finally { PRICES.readLock().unlock(); }
            }
            @Workflow public static String lazy() { return till("a").drawer().count(); }
            @Workflow public static String lazyTwice() { Drawer one = till("a").drawer(); one.lock().lock(); one.count(); one.lock().unlock(); return "released"; }
            @Workflow public static void lazyOfAnother() { till("a").drawer().lock().lock(); till("b").drawer().lock().unlock(); }
            @Workflow public static void lazyTooOften() { Drawer one = till("a").drawer(); one.count(); one.lock().unlock(); }
            @Workflow public static boolean lazyUpgrade() {
              Drawer one = till("a").drawer();
              one.pair().readLock().lock();
              try { return one.pair().writeLock().tryLock(); } finally { one.pair().readLock().unlock(); }
            }
            @Workflow public static String lazyPair() { return till("a").drawer().read(); }
          }
          class Drawer {
            private transient Lock lock;
            private transient ReadWriteLock pair;
            Lock lock() { if (lock == null) lock = new ReentrantLock(); return lock; }
            ReadWriteLock pair() { if (pair == null) pair = new ReentrantReadWriteLock(); return pair; }
            String count() { lock().lock(); try { return "counted"; } finally { lock().unlock(); } }
            String read() { pair().readLock().lock(); try { return "counted"; } finally { pair().readLock().unlock(); } }
          }
          class Latch extends ReentrantLock {}
          class Turnstile extends ReentrantLock { int turns; }
          class Till extends Entity {
            final Turnstile turnstile = new Turnstile();
            final Lock lock = new ReentrantLock();
            final Lock latch = new Latch();
            final Drawer drawer = new Drawer();
            Till(String key) { super(key); }
            Drawer drawer() { return drawer; }
            void take() { lock.lock(); }
            String pass(Lock copy) { latch.lock(); latch.lock(); latch.unlock(); copy.unlock(); return "released"; }
            String turn() { turnstile.lock(); turnstile.turns++; turnstile.unlock(); return "released"; }
            void release() { lock.unlock(); }
          }
          """);

  @ParameterizedTest
  @CsvSource({
    "made, does not hold",
    "constants, does not hold",
    "stored, does not hold",
    "copies, released",
    "upgrades, false true",
    "leaks, still held",
    "upgradesConstants, false true true",
    "lazy, counted",
    "lazyPair, counted",
    "unpaired, true",
    "lazyTwice, released",
    "lazyOfAnother, does not hold",
    "lazyTooOften, does not hold"
  })
  void eachLockIsCountedByItself(String workflow, String expected) {
    assertThat(run(workflow)).contains(expected);
  }

  @Test
  void aWriteLockThatACopyMakesOnFirstUseIsNotTakenUnderItsReadLock() {
    assertThat(run("lazyUpgrade")).isEqualTo("false");
  }

  /** So are those that 0.2.0 stored, and those of a field that a deploy has added. */
  @ParameterizedTest
  @CsvSource({
    "stored, does not hold",
    "copies, released",
    "own, released",
    "ownAndOther, does not hold"
  })
  void aLockWithoutAnIdIsCountedByItselfToo(String workflow, String expected)
      throws ReflectiveOperationException {
    OneWorker worker = withoutIds("lock");
    Map<String, byte[]> before = Map.copyOf(worker.store());

    assertThat(worker.run(workflow, "[]")).contains(expected);
    before.forEach((key, state) -> assertThat(worker.store().get(key)).isEqualTo(state));
  }

  @Test
  void soIsOneOfASubclassThatAddsNoFields() throws ReflectiveOperationException {
    assertThat(withoutIds("latch").run("subclasses", "[]")).contains("does not hold");
    assertThat(withoutIds("latch").run("ownLatch", "[]")).contains("released");
  }

  @Test
  void aLockWithoutAnIdMayChangeWhileItIsHeld() throws ReflectiveOperationException {
    assertThat(withoutIds("turnstile").run("ownTurnstile", "[]")).contains("released");
  }

  @Test
  void soIsOneOfASubclassWithFields() throws ReflectiveOperationException {
    assertThat(withoutIds("turnstile").run("turnstiles", "[]")).contains("does not hold");
  }

  @Test
  void theLocksThatADeployAddsAreToldApartAndPairedAndKeepTheirIdsWhenTheyMove() {
    String source =
        """
        import java.util.concurrent.locks.*;
        public class Main extends Entity {
          static class Turnstile extends ReentrantLock { int turns; }
          Main(String key) { super(key); }
          @Workflow public static void open() { new Main("a"); new Main("b"); }
          %s
        }
        """;
    Deploys deploys = new Deploys(OneWorker.jarOf(source.formatted("")));
    deploys.write("open", "[]");
    assertThat(
            deploys.deploy(
                source.formatted(
                    """
          Lock lock = new Turnstile();
          Lock other = new Turnstile();
          final ReadWriteLock pair = new ReentrantReadWriteLock();
          static Main of(String key) { return Entity.get(Main.class, key); }
          void take(Main from) { other = from.lock; from.renew(); }
          void renew() { lock = new Turnstile(); }
          @Workflow public static void move() { of("b").take(of("a")); }
          @Workflow public static void mix() { of("b").lock.lock(); of("b").other.unlock(); }
          @Workflow public static String upgrade() {
            of("a").pair.readLock().lock();
            String tries = of("a").pair.writeLock().tryLock() + " " + of("b").pair.writeLock().tryLock();
            of("a").pair.readLock().unlock();
            return tries;
          }
          """)))
        .isEmpty();

    assertThat(deploys.read("mix", "[]")).contains("does not hold");
    assertThat(deploys.read("upgrade", "[]")).contains("false true");
    deploys.write("move", "[]");
    assertThat(deploys.read("mix", "[]")).contains("does not hold");
  }

  private static OneWorker withoutIds(String fieldName) throws ReflectiveOperationException {
    OneWorker worker = new OneWorker(PROGRAM, Map.of());
    worker.run("open", "[]");
    for (String key : List.of("a", "b")) {
      Object till = worker.enter(PROGRAM.entityTypes().getFirst(), key).entity;
      Field field = till.getClass().getDeclaredField(fieldName);
      field.setAccessible(true);
      Field id =
          Class.forName("baton.library.ErasedLock", false, till.getClass().getClassLoader())
              .getDeclaredField("batonLockId");
      id.setAccessible(true);
      id.setLong(field.get(till), 0);
    }
    worker.store();
    return worker;
  }

  private static String run(String workflow) {
    OneWorker worker = new OneWorker(PROGRAM, Map.of());
    worker.run("open", "[]");
    worker.store();
    return worker.run(workflow, "[]");
  }
}
