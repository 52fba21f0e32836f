package baton.engine.async.wire;

import baton.engine.state.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The actors of one generation. Each has a number as its address: first the shards, then the hosts,
 * then the slow hosts, and last the sequencer.
 *
 * @param shards which shard owns each partition
 */
public record Topology(Placement shards, int hostCount, int slowHostCount) {
  /** The addressee of an envelope that has one {@link AsyncMessage.Mark}. */
  public static final int EVERY_OWNER = -1;

  /** That of one that has one {@link AsyncMessage.Committed}. The sequencer is left out. */
  public static final int EVERY_ACTOR = -2;

  private static final int MIN_HOSTS_TO_SPARE_ONE = 12;

  public Topology {
    if (slowHostCount < 1 || hostCount < slowHostCount || shards.workerCount() < hostCount) {
      throw new IllegalArgumentException("a host needs a shard, and a slow host needs a host");
    }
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
  public int lowestHostInUse() {
    return host(hostCount < MIN_HOSTS_TO_SPARE_ONE ? 0 : 1);
  }

  /** The host beside that shard, if that is in use. */
  public int homeHostOf(int shard) {
    return Math.max(lowestHostInUse(), host(shard * hostCount / shardCount()));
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
