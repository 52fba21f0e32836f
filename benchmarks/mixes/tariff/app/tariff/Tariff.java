package tariff;

import baton.Entity;
import baton.Workflow;

/** The price of a kilo from each zone to each other. */
public final class Tariff extends Entity {
  record Price(long cents, int edition) {}

  static final int ZONES = 512;

  private final int[] centsPerKilo = new int[ZONES * ZONES];
  private int edition;

  Tariff(String key) {
    super(key);
    for (int i = 0; i < centsPerKilo.length; i++) {
      centsPerKilo[i] = 300 + 3 * Math.abs(i / ZONES - i % ZONES) + i % 97;
    }
  }

  @Workflow
  public static void publish() {
    new Tariff("tariff");
  }

  static Tariff current() {
    return Entity.get(Tariff.class, "tariff");
  }

  Price price(int from, int to, int kilos) {
    return new Price((long) centsPerKilo[from * ZONES + to] * kilos, edition);
  }

  @Workflow
  public int reprice(int from, int to, int cents) {
    centsPerKilo[from * ZONES + to] = cents;
    return ++edition;
  }

  @Workflow
  public int surcharge(int to, int cents) {
    for (int from = 0; from < ZONES; from++) {
      centsPerKilo[from * ZONES + to] += cents;
    }
    return ++edition;
  }

  @Workflow
  public long checksum() {
    long sum = edition;
    for (int cents : centsPerKilo) {
      sum = sum * 31 + cents;
    }
    return sum;
  }
}
