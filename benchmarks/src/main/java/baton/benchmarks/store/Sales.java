package baton.benchmarks.store;

import baton.engine.state.StateKey;
import baton.steps.bytes.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Keys and values with the sizes and the redundancy of Kestrel's. */
final class Sales {
  static final long FIRST_MILLIS = 1_800_000_000_000L;
  private static final int EVENTS = 2_100;

  /** The keys of some sales, and the value that each gets. */
  record Group(List<StateKey> keys, List<byte[]> values) {
    Group() {
      this(new ArrayList<>(), new ArrayList<>());
    }

    private void add(StateKey key, ByteWriter value) {
      keys.add(key);
      values.add(value.toByteArray());
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteWriter out = new ByteWriter();
  private final int buyerCount;
  private final boolean isFixedPopulation;
  private long position;

  /** With a fixed population there are no orders, and request IDs are dated. */
  Sales(int buyerCount, boolean isFixedPopulation) {
    this.buyerCount = buyerCount;
    this.isFixedPopulation = isFixedPopulation;
  }

  /** The clock of a cluster that sells 100,000 a second. */
  long millis() {
    return FIRST_MILLIS + position / 100;
  }

  Group opening(int buyer) {
    Group group = new Group();
    addBuyer(group, buyer);
    for (int wallet = 0; wallet < walletCountOf(buyer); wallet++) {
      addWallet(group, buyer, wallet);
    }
    return group;
  }

  /** Each reads and changes a buyer and a wallet, and finds its other keys absent. */
  Group next(int saleCount) {
    Group group = new Group();
    for (int i = 0; i < saleCount; i++, position++) {
      int buyer = random.nextInt(buyerCount);
      int wallet = random.nextInt(walletCountOf(buyer));
      addBuyer(group, buyer);
      addWallet(group, buyer, wallet);
      addRecords(group, buyer, wallet);
    }
    return group;
  }

  private void addBuyer(Group group, int buyer) {
    out.clear().writeInt(0x0106).writeSigned(1_000_000_000).writeSigned(4 * random.nextInt(3));
    for (int wallet = 0; wallet < walletCountOf(buyer); wallet++) {
      out.writeByte(3).writeByte(2).writeString(buyerKey(buyer) + "." + wallet);
    }
    group.add(new StateKey("Buyer", buyerKey(buyer)), out);
  }

  private void addWallet(Group group, int buyer, int wallet) {
    out.clear().writeByte(6).writeByte(2).writeSigned(10_000_000_000L - 4000 * random.nextInt(12));
    group.add(new StateKey("Wallet", buyerKey(buyer) + "." + wallet), out);
  }

  private void addRecords(Group group, int buyer, int wallet) {
    String id = isFixedPopulation ? datedId() : Long.toUnsignedString(random.nextLong(), 32);
    String event = "toeve" + (random.nextInt(10) < 3 ? 0 : random.nextInt(EVENTS));
    int section = random.nextInt(40);
    int seat = 4 * random.nextInt(125);
    int cents = 4_000 * (5 + section % 7);
    if (!isFixedPopulation) {
      out.clear().writeInt(0x030306).writeString(buyerKey(buyer)).writeByte(4).writeString(event);
      out.writeInt(0x0506022C).writeSigned(cents).writeByte(2).writeString(event + ".promoter");
      out.writeByte(8).writeSigned(seat).writeSigned(seat + 1);
      out.writeSigned(seat + 2).writeSigned(seat + 3);
      out.writeSigned(section).writeByte(2).writeString(buyerKey(buyer) + "." + wallet);
      group.add(new StateKey("Order", id), out);
    }
    String json =
        "{\"order\":\"%s\",\"hold\":{\"section\":%d,\"seats\":[%d,%d,%d,%d],\"cents\":%d,\"payee\":\"%s.promoter\"},\"declined\":null}"
            .formatted(id, section, seat, seat + 1, seat + 2, seat + 3, cents, event);
    out.clear().writeLong(random.nextLong()).writeByte(0).writeUnsigned(position);
    out.writeUnsigned(millis()).writeBytes(json.getBytes(StandardCharsets.UTF_8));
    group.add(StateKey.ofRequest(id), out);
  }

  private String datedId() {
    long high = millis() << 16 | 0x7000 | random.nextInt(0x1000);
    return new UUID(high, random.nextLong() >>> 2 | Long.MIN_VALUE).toString();
  }

  private static String buyerKey(int buyer) {
    return "toevb" + buyer;
  }

  private static int walletCountOf(int buyer) {
    return 2 + buyer % 2;
  }
}
