import baton.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

public class Library {
  synchronized void locked() {}

  native void outside(); // B010

  static class Worker extends Thread {} // B003

  @Workflow
  public static void threads(List<Integer> list) throws Exception {
    new Thread(() -> {}).start(); // B003
    Thread.sleep(1); // B003
    synchronized (list) {
      list.wait(); // B003
    }
    list.parallelStream().count(); // B003
    list.stream().parallel().count(); // B003
    StreamSupport.stream(list.spliterator(), true).count(); // B003
    java.util.concurrent.CompletableFuture.supplyAsync(() -> 1); // B003
    new ThreadLocal<String>().set("x"); // B003
    new Library().locked();
    new Library().outside();
    new Worker();
  }

  @Workflow
  public static void inputOutput() throws Exception {
    System.out.println("hello"); // B004
    java.nio.file.Files.readString(java.nio.file.Path.of("x")); // B004
    new java.io.File("x").exists(); // B004
    new java.net.Socket("localhost", 1); // B004
    new Exception().printStackTrace(); // B004
    List.of(1).forEach(System.err::println); // B004
  }

  @Workflow
  public static void clocks() {
    System.nanoTime(); // B005
    java.time.Instant.now(); // B005
    java.time.LocalDate.now(java.time.ZoneOffset.UTC); // B005
    java.time.ZoneId.systemDefault(); // B009
    java.util.stream.Collectors.toList().finisher(); // B010
    java.util.stream.StreamSupport.stream(() -> null, 0, false); // B010
    java.time.Clock.systemUTC(); // B005
    new Date(); // B005
    LongSupplier later = System::currentTimeMillis; // B005
  }

  @Workflow
  public static void randomness(List<Integer> list) {
    Math.random(); // B006
    new Random().nextInt(); // B006
    UUID.randomUUID(); // B006
    Collections.shuffle(list); // B006
    java.util.concurrent.ThreadLocalRandom.current().nextInt(); // B006
    Supplier<Random> later = Random::new; // B006
  }

  @Workflow
  public static void reflection(String name) throws Exception {
    Class.forName(name); // B007
    Library.class.getDeclaredFields(); // B007
    java.lang.invoke.MethodHandles.lookup(); // B007
    new Exception().getStackTrace(); // B007
  }

  @Workflow
  public static void machine() {
    System.getenv("HOME"); // B009
    System.getProperty("user.dir"); // B009
    System.exit(1); // B009
    Runtime.getRuntime().availableProcessors(); // B009
    Integer.getInteger("size"); // B009
    new WeakHashMap<String, String>(); // B009
    new Hashtable<String, String>(); // B010
    World.reset(); // B010
    new java.util.IllegalFormatConversionException('d', Object.class); // B010
    throw new OutOfMemoryError(); // B010
  }

  @Workflow
  public static boolean skeletons() {
    Object list = new java.util.ArrayList<>();
    return switch (list) { // B010
      case java.util.AbstractSequentialList<?> linked -> true;
      default -> java.util.AbstractSet.class.isInstance(list); // B010
    };
  }

  @Workflow
  public static boolean sameness() {
    String[] names = {"a"};
    java.util.Arrays.compare(new int[1], 0, 1, new int[1], 0, 1);
    java.util.Arrays.compare(names, 0, 1, names, 0, 1); // B010
    java.util.Arrays.mismatch(names, 0, 1, names, 0, 1, String::compareTo); // B010
    return new java.util.concurrent.atomic.AtomicInteger().weakCompareAndSetPlain(0, 1); // B010
  }
}
