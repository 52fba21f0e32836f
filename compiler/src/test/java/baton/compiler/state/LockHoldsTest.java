package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.program.Program;
import java.util.Map;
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
            @Workflow public static String upgrades() {
              ReadWriteLock one = new ReentrantReadWriteLock();
              one.readLock().lock();
              String tries = one.writeLock().tryLock() + " " + new ReentrantReadWriteLock().writeLock().tryLock();
              one.readLock().unlock();
              return tries;
            }
            @Workflow public static void leaks() { new ReentrantReadWriteLock().readLock().lock(); }
          }
          class Till extends Entity {
            final Lock lock = new ReentrantLock();
            Till(String key) { super(key); }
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
    "leaks, still held"
  })
  void eachLockIsCountedByItself(String workflow, String expected) {
    OneWorker worker = new OneWorker(PROGRAM, Map.of());
    worker.run("open", "[]");
    worker.store();
    assertThat(worker.run(workflow, "[]")).contains(expected);
  }
}
