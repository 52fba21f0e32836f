package baton.engine.async.wire;

import baton.engine.state.Placement;

/**
 * The actors of one generation. Each has a number as its address: first the shards, then the hosts,
 * then the slow hosts, and last the sequencer.
 *
 * @param shards which shard owns each partition
 */
public record Topology(Placement shards, int hostCount, int slowHostCount) {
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

  /** The host beside that shard. */
  public int homeHostOf(int shard) {
    return host(shard * hostCount / shardCount());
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

  /** It is also the number of all other actors. */
  public int sequencer() {
    return slowHost(slowHostCount);
  }
}
