package baton.engine.schedule;

import baton.engine.grid.Grid;
import baton.engine.settings.Agreed;
import baton.steps.Range;
import java.util.List;

/**
 * Settings that change the speed and never a result. Set them before making a scheduler, and then
 * leave them.
 */
public final class Tuning {
  /** Those to choose from, with the one to start on first. */
  @Agreed
  public List<Policy> policies =
      List.of(Policy.HUDDLE_EARLY, Policy.REPAIR_ALONE, Policy.REPAIR_LATE, Policy.HUDDLE_FIRST);

  /** After this many in one prefix, repair alone finishes it. */
  @Agreed
  @Range(min = 0, max = 64)
  public int mostHuddles = 4;

  /** With fewer messages than this for each worker, hops skip the rounds. */
  @Agreed
  @Range(min = 0, max = 1_000)
  public int sprintsPerWorker = 2;

  /** With more workers than this, rounds go through one hub in each row of the grid. */
  @Agreed
  @Range(min = 1)
  public int mostWorkersWithoutHubs = Grid.MOST_WORKERS_WITHOUT_HUBS;

  /**
   * A prefix with fewer transactions teaches nothing about how to run the next. It also scales what
   * counts as a large huddle, and the size of an errand.
   */
  @Agreed
  @Range(min = 2, max = 1 << 20)
  public int tellingCount = 256;

  /** The most transactions to run at once. */
  @Agreed
  @Range(min = 1, max = 1 << 24)
  public int prefixCount = 1 << 22;

  /** A prefix that holds more than this on one worker starts again at half the size. */
  @Range(min = 1 << 10, max = 1L << 40)
  public long prefixBytes = 1L << 30;

  /** The encoded size of the entities that stay decoded between batches, and of the replicas. */
  @Range(min = 0, max = Range.HEAP)
  public long cacheBytes = 32 << 20;
}
