package arcade;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A hot object of 1 KB to 200 KB, which changes collections of many kinds at every play. */
public final class Machine extends Entity {
  public record Pull(long serial, long history, int payout, List<Integer> lamps) {}

  private record Play(String player, int stake, long millis) {}

  private static final class Reel {
    Reel next;
    long turns;
  }

  private final Deque<Play> recent = new ArrayDeque<>();
  private final TreeMap<Integer, Long> takingsByStake = new TreeMap<>();
  private final Map<String, Reel> reelByRegular = new LinkedHashMap<>();
  private final Map<Integer, List<Long>> serialsByLamp = new HashMap<>();
  private final List<Player> podium = new ArrayList<>();
  private final BitSet lit = new BitSet();
  private int[] lamps;
  private Reel reel = new Reel();
  private BigDecimal tax = BigDecimal.ZERO;
  private Object slot;
  private long pot;
  private long serial;
  private long history;

  // The other edition has a field here.

  Machine(String key, int lampCount) {
    super(key);
    lamps = new int[lampCount];
    reel.next = new Reel();
    reel.next.next = new Reel();
    reel.next.next.next = reel;
  }

  Pull pull(Player player, int stake) {
    history = Mix.of(Mix.of(history, Request.id()), stake);
    int lamp = Math.floorMod(history, lamps.length);
    lamps[lamp] += stake;
    lit.flip(lamp);
    reel = reel.next;
    reel.turns += stake;
    pot += stake;
    tax = tax.add(BigDecimal.valueOf(stake, 2));
    remember(player, stake, lamp);
    if (Math.floorMod(history >> 20, 67) == 0) {
      throw new ArithmeticException("tilt at " + history);
    }
    int payout = Math.floorMod(history >> 8, 3) == 0 ? (int) Math.min(pot, 2L * stake) : 0;
    pot -= payout;
    if (payout > 60) {
      podium.add(0, player);
      podium.subList(Math.min(4, podium.size()), podium.size()).clear();
    }
    return new Pull(++serial, history, payout, List.of(lamp, lamps[lamp], lit.nextSetBit(lamp)));
  }

  private void remember(Player player, int stake, int lamp) {
    recent.addLast(new Play(player.key(), stake, Request.time().toEpochMilli()));
    if (recent.size() > 24) {
      history = Mix.of(history, recent.removeFirst().millis());
    }
    history = Mix.of(history, takingsByStake.merge(stake, (long) stake, Long::sum));
    reelByRegular.put(player.key(), reel);
    if (reelByRegular.size() > 16) {
      history =
          Mix.of(history, reelByRegular.remove(reelByRegular.keySet().iterator().next()).turns);
    }
    List<Long> serials = serialsByLamp.computeIfAbsent(lamp % 13, unused -> new ArrayList<>());
    serials.add(serial);
    if (serials.size() > 5) {
      history = Mix.of(history, serialsByLamp.remove(lamp % 13).hashCode());
    }
  }

  void cancel(Pull pull, int stake) {
    pot += pull.payout() - stake;
    lamps[pull.lamps().get(0)] -= stake;
    recent.pollLast();
  }

  long serial() {
    return serial;
  }

  List<Player> podium() {
    return podium;
  }

  /** Waits for other entities in a loop over its own list. */
  @Workflow
  public long reward(int credits) {
    for (Player player : podium) {
      pot -= credits;
      player.card(1).credit(credits);
      player.rest();
      history = Mix.of(history, player.card(0).credits());
    }
    if (credits % 5 == 0) {
      throw new IllegalStateException("too generous at " + history);
    }
    return history;
  }

  @Workflow
  public int rewire(int lampCount) {
    lamps = Arrays.copyOf(lamps, lampCount);
    takingsByStake.headMap(lampCount % 30).clear();
    return lit.cardinality();
  }

  /** Leaves what cannot be stored, so Baton must abort the request. */
  void jam() {
    history++;
    slot = recent.iterator();
  }

  /** Outgrows the limit of one entity, so Baton must abort the request. */
  @Workflow
  public void hoard() {
    history++;
    slot = new byte[17 << 20];
  }

  @Workflow
  public long audit() {
    long digest =
        Mix.of(
            history,
            pot + " " + serial + " " + tax + recent + takingsByStake + podium + (slot == null));
    for (Map.Entry<String, Reel> regular : reelByRegular.entrySet()) {
      digest =
          Mix.of(
              digest, regular.getKey() + regular.getValue().turns + (regular.getValue() == reel));
    }
    return Mix.of(
        Mix.of(Mix.of(digest, Arrays.hashCode(lamps)), lit.hashCode()), serialsByLamp.hashCode());
  }
}
