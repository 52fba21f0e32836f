import baton.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

import java.math.*;
import java.time.*;
import java.util.concurrent.atomic.AtomicInteger;

public class HarmlessLibrary {
  static class Named {
    @Override
    public String toString() {
      return "named";
    }
  }

  static class Plain {
    int size;
    List<Plain> children;
  }

  interface Payer {}

  static class Wallet extends Entity implements Payer {
    private final Map<LocalDate, Optional<BigDecimal>> history = new TreeMap<>();
    private final Deque<Plain[]> plains = new ArrayDeque<>();
    private BitSet flags;

    Wallet(String key) {
      this(key, new StringBuilder("x").toString());
    }

    Wallet(String key, String note) {
      super(key);
    }

    @Workflow
    public void touch() {}
  }

  static class Savings extends Wallet {
    Savings(String key) {
      super(key);
    }

    @Workflow
    @Override
    public void touch() {}
  }

  @Workflow
  public static void forms(
      Payer payer, Plain plain, Map<DayOfWeek, Set<UUID>> rota, Optional<Instant> at, long[][] cells) {}

  @Workflow
  public static String run(Wallet wallet, List<String> words) throws java.io.IOException {
    AtomicInteger count = new AtomicInteger();
    words.forEach(word -> count.incrementAndGet());
    Collections.shuffle(words, new Random(Request.random().nextLong()));
    Map<Plain, String> byIdentity = new HashMap<>(Map.of(new Plain(), "x"));
    LocalDate today = LocalDate.now(Clock.fixed(Request.time(), ZoneId.of("Europe/Paris")));
    StreamSupport.stream(words.spliterator(), false).collect(Collectors.groupingBy(String::length));
    if (byIdentity.isEmpty()) {
      throw new java.io.IOException(wallet.getClass().getSimpleName());
    }
    UUID.nameUUIDFromBytes("x".getBytes(java.nio.charset.StandardCharsets.UTF_8));
    return "%s %d".formatted(today, Math.round(Math.sqrt(2))) + new Named() + wallet + wallet.hashCode();
  }
}
