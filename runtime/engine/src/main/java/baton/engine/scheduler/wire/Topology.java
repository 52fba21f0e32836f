package baton.engine.scheduler.wire;

import baton.engine.state.Placement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The actors of one generation. Each has a number as its address: first the shards, then the hosts,
 * then the slow hosts, and last the sequencer.
 *
 * @param shards which shard owns each partition
 * @param foreignWorkers see {@link #isForeign}. If there are any, each worker has all three actors
 * @param idleWorkers those whose hosts are given nothing: the foreign, and any that are spared
 */
public record Topology(
    Placement shards,
    int hostCount,
    int slowHostCount,
    Set<Integer> foreignWorkers,
    Set<Integer> idleWorkers) {
  /** The addressee of an envelope that has one {@link ActorMessage.Barrier}. */
  public static final int EVERY_OWNER = -1;

  /** That of one that has one {@link ActorMessage.Committed}. The sequencer is left out. */
  public static final int EVERY_ACTOR = -2;

  private static final int MIN_HOSTS_TO_SPARE_ONE = 12;

  public Topology {
    if (slowHostCount < 1 || hostCount < slowHostCount || shards.workerCount() < hostCount) {
      throw new IllegalArgumentException("a host needs a shard, and a slow host needs a host");
    } else if (!foreignWorkers.isEmpty()
        && (slowHostCount < shards.workerCount() || foreignWorkers.size() >= hostCount)) {
      throw new IllegalArgumentException("some worker that is not foreign needs both hosts");
    }
  }

  public Topology(Placement shards, int hostCount, int slowHostCount, Set<Integer> foreignWorkers) {
    this(shards, hostCount, slowHostCount, foreignWorkers, foreignWorkers);
  }

  public Topology(Placement shards, int hostCount, int slowHostCount) {
    this(shards, hostCount, slowHostCount, Set.of());
  }

  /** The same, but those workers' hosts stay idle too, unless no other would be left. */
  public Topology sparing(List<Integer> workers) {
    Set<Integer> idle = new HashSet<>(idleWorkers);
    idle.addAll(workers);
    return idle.size() < hostCount
        ? new Topology(shards, hostCount, slowHostCount, foreignWorkers, Set.copyOf(idle))
        : this;
  }

  /** The same, but only those workers' hosts are in use, unless none of them can be. */
  public Topology using(List<Integer> workers) {
    Set<Integer> used = Set.copyOf(workers);
    return sparing(
        IntStream.range(0, hostCount).filter(worker -> !used.contains(worker)).boxed().toList());
  }

  /**
   * Whether that worker lacks the generation's environment, as in the middle of an upgrade of the
   * JDK. It stores objects and admits requests. But its results might differ, so its hosts stay
   * idle, and what it runs of a traveller only finds keys.
   */
  public boolean isForeign(int worker) {
    return foreignWorkers.contains(worker);
  }

  /** How many hosts are not on idle workers. */
  public int usableHostCount() {
    return hostCount - idleWorkers.size();
  }

  public int shardCount() {
    return shards.workerCount();
  }

  public int ownerOf(String key) {
    return shards.ownerOf(key);
  }

  /** An age also names its request's origin. */
  public int originOf(long age) {
    return (int) (age % shardCount());
  }

  public int host(int index) {
    return shardCount() + index;
  }

  public int slowHost(int index) {
    return shardCount() + hostCount + index;
  }

  /**
   * No object is given to a lower host. Every request waits for the leader's machine, so its host
   * stays idle where the others can spare it.
   */
  private int lowestHostInUse() {
    return host(usableHostCount() < MIN_HOSTS_TO_SPARE_ONE ? 0 : 1);
  }

  /** Whether that host is given objects and requests. */
  public boolean isInUse(int host) {
    return host >= lowestHostInUse() && !idleWorkers.contains(host - shardCount());
  }

  public int highestHostInUse() {
    int host = host(hostCount - 1);
    while (!isInUse(host)) {
      host--;
    }
    return host;
  }

  /** The host beside that shard, if that is in use. */
  public int homeHostOf(int shard) {
    int beside = Math.max(lowestHostInUse(), host(shard * hostCount / shardCount()));
    if (isInUse(beside)) {
      return beside;
    }
    int[] inUse = IntStream.range(host(0), slowHost(0)).filter(this::isInUse).toArray();
    return inUse[shard % inUse.length];
  }

  /** The slow host beside that host. */
  public int slowHostOf(int host) {
    return slowHost((host - shardCount()) * slowHostCount / hostCount);
  }

  public boolean isShard(int address) {
    return address < shardCount();
  }

  public boolean isSlowHost(int address) {
    return address >= slowHost(0) && address < sequencer();
  }

  /** Replaces each envelope for many actors by one for each of them. */
  public List<Envelope> spread(List<Envelope> envelopes) {
    List<Envelope> single = new ArrayList<>(envelopes.size());
    for (Envelope envelope : envelopes) {
      if (envelope.to() >= 0) {
        single.add(envelope);
      } else {
        IntStream.range(0, envelope.to() == EVERY_OWNER ? shardCount() : sequencer())
            .forEach(to -> single.add(new Envelope(envelope.from(), to, envelope.bytes(), false)));
      }
    }
    return single;
  }

  /** It is also the number of all other actors. */
  public int sequencer() {
    return slowHost(slowHostCount);
  }
}
