package tools;

import java.io.*;
import java.security.*;
import java.util.*;
import java.util.function.*;

/** Does in small what real libraries do. */
public class Library {
  static final int SEED = (int) System.nanoTime();
  static final LongSupplier CLOCK = System::currentTimeMillis;
  static final List<Random> DICE = List.of(new Random(1));
  static final ThreadLocal<List<String>> PATH = ThreadLocal.withInitial(ArrayList::new);
  static int uses;
  static boolean isInUse;
  static final Hasher SEEDED = new Hasher(SEED);
  static final Hasher FIXED = new Hasher(7);
  static final List<MessageDigest> PROTOTYPES = List.of(sha256());

  static final class Hasher {
    final int seed;

    Hasher(int seed) {
      this.seed = seed;
    }
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public static final class Lazy<T> {
    private Supplier<T> source;
    private T value;

    public Lazy(Supplier<T> source) {
      this.source = source;
    }

    public T get() {
      if (source != null) {
        value = source.get();
        source = null;
      }
      return value;
    }

    public boolean isEvaluated() {
      return source == null;
    }
  }

  /** It has the shape of a lazy value, but gives its value only once. */
  public static final class Once {
    private Supplier<String> source = () -> "first";

    public String get() {
      String value = source == null ? "later" : source.get();
      source = null;
      return value;
    }
  }

  /** It has the shape of a lazy value, but asks its source each time. */
  public static final class Latest<T> {
    private final Supplier<T> source;
    private T value;

    public Latest(Supplier<T> source) {
      this.source = source;
    }

    public T get() {
      if (source != null) {
        value = source.get();
      }
      return value;
    }
  }

  /** Like Kotlin's {@code buildMap}, it keeps its view in a field that is not transient. */
  public static final class Built extends AbstractMap<String, Integer> {
    private Set<Entry<String, Integer>> view;

    @Override
    public Set<Entry<String, Integer>> entrySet() {
      if (view == null) {
        view = new HashSet<>(Set.of(Map.entry("tea", 1)));
      }
      return view;
    }
  }

  static final class Lines extends Writer {
    final StringBuilder text = new StringBuilder();

    Lines() {
      lock = text;
    }

    @Override
    public void write(char[] characters, int from, int count) {
      synchronized (lock) {
        text.append(characters, from, count);
      }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }

  public static String harmless(boolean inherits) throws IOException, CloneNotSupportedException {
    isInUse = true;
    Random random = new Random();
    random.setSeed(3);
    Lines lines = new Lines();
    lines.write("line");
    ThreadLocal<String> local = inherits ? new InheritableThreadLocal<>() {} : new ThreadLocal<>();
    byte[] digest = ((MessageDigest) PROTOTYPES.getFirst().clone()).digest(new byte[] {1});
    return "" + Circle.SIZES + (Shape.DOT != null) + FIXED.seed + random.nextGaussian() + lines.text + local.get() + digest[0];
  }

  public static String home() {
    return Host.HOME;
  }

  public static long now() {
    return System.nanoTime();
  }

  public interface Rates {
    int rate();
  }

  public static class ServedRates implements Rates {
    @Override
    public int rate() {
      return 7;
    }
  }

  public static class NamedRates implements Rates {
    @Override
    public int rate() {
      return 9;
    }
  }

  public static class Tables {
    public static final List<String> LINES = new ArrayList<>();
    public static final Rates SERVED = ServiceLoader.load(Rates.class).iterator().next();
    public static final Rates NAMED;

    static {
      try (var in = new BufferedReader(new InputStreamReader(Tables.class.getResourceAsStream("table.txt")))) {
        in.lines().forEach(LINES::add);
        String name = System.getProperty("tools.rates", "tools.Library$" + LINES.getFirst());
        NAMED = (Rates) Class.forName(name).getConstructor().newInstance();
      } catch (IOException | ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  public static class Host {
    public static final String HOME = Objects.requireNonNullElse(System.getenv("HOME"), fallback());

    static String fallback() {
      return "";
    }
  }

  static class Hen {
    static final int AGE = Egg.AGE + 1;
  }

  static class Egg {
    static final int AGE = Hen.AGE + 1;
  }

  static class Shape {
    static final Shape DOT = new Circle();
  }

  static class Circle extends Shape {
    static final List<Integer> SIZES = List.of(1);
  }

  public static class Registry {
    public static final List<String> ALL = new ArrayList<>();
  }

  static class Plugin {
    static {
      Registry.ALL.add("plugin");
    }

    static void use() {}
  }

  public static final class Text {
    private final Supplier<String> source;
    private transient String text;
    private transient List<String> notes;
    private int count;

    public Text(Supplier<String> source) {
      this.source = source;
    }

    public String text() {
      if (text == null) {
        text = source.get();
      }
      return text;
    }

    public List<String> notes() {
      List<String> known = notes;
      return known != null ? known : (notes = new ArrayList<>());
    }

    public int next() {
      return ++count;
    }
  }

  public static Object stamped(Supplier<String> name) {
    return new AbstractMap.SimpleEntry<>(name.get(), System.nanoTime());
  }

  /** Each of its quotes stays as it was first given. */
  public static final class Price {
    private final List<Integer> extras = new ArrayList<>();
    private int cents;
    private final List<Integer> fees = new ArrayList<>();
    private transient List<Integer> firstFees;
    private int discount;
    private transient String quote;
    private transient String quoteOfDiscount;
    private transient String quoteOfExtras;
    private int tax;
    private transient String quoteOfTax;

    public void raise() {
      cents++;
    }

    public void addExtra() {
      extras.add(1);
    }

    public void discount(Price other) {
      discount++;
      other.quoteOfDiscount = null;
    }

    public String quoteOfDiscount() {
      if (quoteOfDiscount == null) {
        quoteOfDiscount = "" + discount;
      }
      return quoteOfDiscount;
    }

    public void raiseTax() {
      tax++;
      requireNoTax();
      quoteOfTax = null;
    }

    private void requireNoTax() {
      if (tax > 0) {
        throw new IllegalStateException("taxed");
      }
    }

    public String quoteOfTax() {
      if (quoteOfTax == null) {
        quoteOfTax = "" + tax;
      }
      return quoteOfTax;
    }

    public List<Integer> fees() {
      return fees;
    }

    public List<Integer> firstFees() {
      if (firstFees == null) {
        firstFees = new ArrayList<>(fees);
      }
      return firstFees;
    }

    public String quote() {
      if (quote == null) {
        quote = "" + cents;
      }
      return quote;
    }

    public String quoteOfExtras() {
      if (quoteOfExtras == null) {
        quoteOfExtras = "" + extras;
      }
      return quoteOfExtras;
    }
  }

  public static final class Order {
    private List<String> lines;

    public List<String> lines() {
      if (lines == null) {
        lines = new ArrayList<>();
      }
      return lines;
    }
  }

  public static synchronized String run(String what) {
    try {
      return switch (what) {
        case "print" -> {
          System.out.println();
          yield "";
        }
        case "seed" -> "" + SEED;
        case "seeded" -> "" + SEEDED.seed;
        case "unseeded" -> "" + new Random().nextInt();
        case "digest" -> "" + PROTOTYPES.getFirst().digest(new byte[1])[0];
        case "hen" -> "" + Hen.AGE;
        case "egg" -> "" + Egg.AGE;
        case "clock" -> "" + CLOCK.getAsLong();
        case "dice" -> "" + DICE.getFirst().nextInt();
        case "count" -> "" + ++uses;
        case "host" -> Host.HOME;
        case "resource" -> "" + Library.class.getResourceAsStream("table.txt").read();
        case "plugin" -> {
          Plugin.use();
          yield "" + Registry.ALL;
        }
        case "local" -> "" + PATH.get().add(what);
        default -> {
          PATH.get().add(what);
          String path = PATH.get() + "" + Registry.ALL;
          PATH.remove();
          yield path;
        }
      };
    } catch (Throwable swallowed) {
      return "swallowed";
    }
  }
}
