package baton.engine.schedule.plan;

import baton.steps.bytes.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Draws up the {@link Plan} from the workers' conflict reports. It finds the connected components
 * of the conflict graph by union-find, and assigns each to a host, the largest first. A few
 * transactions that would join two large components (ties) are deferred instead.
 *
 * <p>Correctness depends only on the decision that a transaction had no conflict. A poor grouping
 * just costs time, since owners lend each object for writing to one host at most.
 */
public final class Planner {
  /** A tie is deferred only if that takes this many transactions off the largest group. */
  private static final int DEFERRAL_COST = 5;

  /** A smaller huddle takes less time than a round, wherever it runs. */
  private static final int MIN_LOAD_TO_MOVE = 256;

  /** A huddle that is this many times smaller than the largest ends first even on a slow host. */
  private static final int SLOWEST_HOST_TIMES = 4;

  private static final int UNDECIDED = Integer.MAX_VALUE;
  private static final int NONE = -1;

  private final BatchOrder order;
  private final int[] fates;
  private final int[] weights;
  private final HostSelector hostSelector;

  // The contended objects. Those who touched object n are in `visitors` from `visitorStarts[n]`.
  private final IntArrayList preferredHosts = new IntArrayList();
  private final IntArrayList visitorStarts = new IntArrayList();
  private final IntArrayList visitors = new IntArrayList();

  // The same by transaction, for those that need a huddle.
  private int[] objectStarts;
  private int[] objects;
  private int[] visitorCounts;

  /** For each transaction its busiest contended object, or none. */
  private int[] anchors;

  private Planner(BatchOrder order) {
    this.order = order;
    fates = new int[order.size()];
    weights = new int[order.size()];
    hostSelector = new HostSelector(order.workerCount());
    Arrays.fill(fates, UNDECIDED);
    Arrays.fill(weights, 1);
  }

  public static Plan plan(BatchOrder order, List<ByteReader> reports) {
    Planner planner = new Planner(order);
    ConflictReport.readAll(reports, planner.new Reader());
    planner.indexByTransaction();
    planner.place(planner.chooseGroups());
    return new Plan(planner.fates);
  }

  private final class Reader implements ConflictReport.Listener {
    @Override
    public void ended(int transaction, boolean hasCommitted) {
      if (fates[transaction] == UNDECIDED) {
        fates[transaction] = hasCommitted ? Plan.COMMITS : Plan.ABORTS;
      }
    }

    @Override
    public void answered(int transaction) {
      fates[transaction] = Plan.ANSWERED;
    }

    /** If a transaction is struck for several reasons, the first in {@link Strike} is used. */
    @Override
    public void struck(int transaction, Strike strike) {
      int fate = fates[transaction];
      fates[transaction] =
          fate > Plan.ANSWERED ? Plan.fateOf(strike) : Math.max(fate, Plan.fateOf(strike));
    }

    @Override
    public void weighs(int transaction, int weight) {
      weights[transaction] = weight;
    }

    @Override
    public void offer(int worker, long nanosPerRequest, long budgetBytes) {
      hostSelector.add(worker, nanosPerRequest, budgetBytes);
    }

    @Override
    public void contended(int preferredHost) {
      preferredHosts.add(preferredHost);
      visitorStarts.add(visitors.size());
    }

    @Override
    public void touched(int transaction) {
      visitors.add(transaction);
    }
  }

  /**
   * A union-find over the contended objects. A set's load is the weight of the transactions whose
   * busiest object is in it.
   */
  private final class Groups {
    private final int[] parents = new int[preferredHosts.size()];
    private final long[] loads = new long[parents.length];
    private final IntArrayList ties = new IntArrayList();
    private long largest;

    Groups() {
      Arrays.setAll(parents, object -> object);
      for (int transaction = 0; transaction < fates.length; transaction++) {
        if (anchors[transaction] != NONE) {
          loads[anchors[transaction]] += weights[transaction];
          largest = Math.max(largest, loads[anchors[transaction]]);
        }
      }
    }

    /**
     * Joins the sets that each transaction touches. A fresh transaction that would take a set well
     * beyond its present load, and over the cap, is listed as a tie instead.
     */
    Groups joinedUpTo(long cap) {
      for (int transaction = 0; transaction < fates.length; transaction++) {
        if (objectStarts[transaction + 1] - objectStarts[transaction] < 2) {
          continue;
        } else if (cap == Long.MAX_VALUE
            || order.isAtLeast(transaction, Rank.DEFERRED)
            || fits(transaction, cap)) {
          join(transaction);
        } else {
          ties.add(transaction);
        }
      }
      return this;
    }

    int rootOf(int object) {
      int root = object;
      while (parents[root] != root) {
        parents[root] = parents[parents[root]];
        root = parents[root];
      }
      return root;
    }

    private boolean fits(int transaction, long cap) {
      int own = rootOf(anchors[transaction]);
      long joined = loads[own];
      long heaviest = joined;
      for (int i = objectStarts[transaction], previous = own;
          i < objectStarts[transaction + 1];
          i++) {
        int root = rootOf(objects[i]);
        // A group that is met again after another is counted twice, which only errs on the safe
        // side.
        if (root != own && root != previous) {
          joined += loads[root];
          heaviest = Math.max(heaviest, loads[root]);
          previous = root;
        }
      }
      return joined <= cap || joined - heaviest <= DEFERRAL_COST;
    }

    private void join(int transaction) {
      int own = rootOf(anchors[transaction]);
      for (int i = objectStarts[transaction]; i < objectStarts[transaction + 1]; i++) {
        int other = rootOf(objects[i]);
        if (other != own) {
          int root = loads[other] > loads[own] ? other : own;
          loads[root] = loads[own] + loads[other];
          parents[own] = root;
          parents[other] = root;
          own = root;
          largest = Math.max(largest, loads[root]);
        }
      }
    }
  }

  private void indexByTransaction() {
    visitorStarts.add(visitors.size());
    objectStarts = new int[fates.length + 1];
    visitorCounts = new int[preferredHosts.size()];
    for (int object = 0; object < visitorCounts.length; object++) {
      for (int i = visitorStarts.getInt(object); i < visitorStarts.getInt(object + 1); i++) {
        int transaction = visitors.getInt(i);
        if (fates[transaction] > Plan.ANSWERED) {
          fates[transaction] = UNDECIDED; // Even if it ended, it saw or was seen by another.
          objectStarts[transaction]++;
          visitorCounts[object]++;
        }
      }
    }
    // Each start is now made the end of its stretch, and moves back as the stretch is filled.
    for (int transaction = 1; transaction < objectStarts.length; transaction++) {
      objectStarts[transaction] += objectStarts[transaction - 1];
    }
    objects = new int[objectStarts[fates.length]];
    anchors = new int[fates.length];
    Arrays.fill(anchors, NONE);
    for (int object = 0; object < visitorCounts.length; object++) {
      for (int i = visitorStarts.getInt(object); i < visitorStarts.getInt(object + 1); i++) {
        int transaction = visitors.getInt(i);
        if (fates[transaction] == UNDECIDED) {
          objects[--objectStarts[transaction]] = object;
          if (anchors[transaction] == NONE
              || visitorCounts[object] > visitorCounts[anchors[transaction]]) {
            anchors[transaction] = object;
          }
        }
      }
    }
  }

  /**
   * Defers the ties between large groups if they are few, and else joins all that share anything.
   */
  private Groups chooseGroups() {
    Groups separate = new Groups();
    long cap = Math.max(separate.largest, evenShare());
    Groups whole = new Groups().joinedUpTo(Long.MAX_VALUE);
    if (whole.largest <= cap) {
      return whole;
    }
    separate.joinedUpTo(cap);
    if (whole.largest - separate.largest <= (long) DEFERRAL_COST * separate.ties.size()) {
      return whole;
    }
    separate.ties.forEach((int transaction) -> fates[transaction] = Plan.fateOf(Strike.TIE));
    return separate;
  }

  /** The heaviest group goes first, and to its preferred host if that has room. */
  private void place(Groups groups) {
    int[] roots =
        IntStream.range(0, groups.parents.length)
            .filter(object -> groups.parents[object] == object && groups.loads[object] > 0)
            .toArray();
    IntArrays.mergeSort(
        roots, (first, second) -> Long.compare(groups.loads[second], groups.loads[first]));
    long evenShare = evenShare();
    long room = Math.max(groups.largest, evenShare + evenShare / 4);
    long[] hostLoads = new long[order.workerCount()];
    int[] hosts = preferredHosts(groups);
    long minToMove =
        Math.max(Math.max(MIN_LOAD_TO_MOVE, evenShare), groups.largest / SLOWEST_HOST_TIMES);
    for (int root : roots) {
      long load = groups.loads[root];
      int preferred =
          load > minToMove
              ? hostSelector.choose(hosts[root], load, worker -> hostLoads[worker] == 0)
              : hosts[root];
      hosts[root] = assign(load, preferred, hostLoads, room);
    }
    for (int transaction = 0; transaction < fates.length; transaction++) {
      if (fates[transaction] == UNDECIDED) {
        fates[transaction] =
            anchors[transaction] != NONE
                ? hosts[groups.rootOf(anchors[transaction])]
                : assign(weights[transaction], order.originOf(transaction), hostLoads, room);
      }
    }
  }

  /**
   * By root, the worker that owns or keeps the objects with the most visitors in all. Going by the
   * busiest object alone moves a large group now and then, and all its cached copies are then lost.
   */
  private int[] preferredHosts(Groups groups) {
    int[] hosts = new int[groups.parents.length];
    int[] mostVotes = new int[hosts.length];
    Long2IntOpenHashMap votes = new Long2IntOpenHashMap();
    for (int object = 0; object < hosts.length; object++) {
      int root = groups.rootOf(object);
      int host = preferredHosts.getInt(object);
      int count =
          visitorCounts[object]
              + votes.addTo((long) root << Integer.SIZE | host, visitorCounts[object]);
      if (count > mostVotes[root]) {
        mostVotes[root] = count;
        hosts[root] = host;
      }
    }
    return hosts;
  }

  private long evenShare() {
    long total = 0;
    for (int transaction = 0; transaction < fates.length; transaction++) {
      total += fates[transaction] == UNDECIDED ? weights[transaction] : 0;
    }
    return Math.ceilDiv(total, order.workerCount());
  }

  private static int assign(long load, int preferred, long[] hostLoads, long room) {
    int host = preferred;
    if (hostLoads[host] + load > room) {
      for (int worker = 0; worker < hostLoads.length; worker++) {
        host = hostLoads[worker] < hostLoads[host] ? worker : host;
      }
    }
    hostLoads[host] += load;
    return host;
  }
}
