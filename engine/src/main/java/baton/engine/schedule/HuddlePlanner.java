package baton.engine.schedule;

import static baton.engine.schedule.HuddlePlan.NO_HOST;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Draws a {@link HuddlePlan}. Each worker reports who shared its written objects, and whoever has
 * all of those reports draws the same plan from them.
 *
 * <p>Transactions that are linked by such objects form a group. A group with a hot object becomes a
 * huddle. No other transaction has seen its writes, so dropping it disturbs nobody.
 */
final class HuddlePlanner {
  /**
   * This many more in the largest huddle, for each worker, cost about what a prefix's rounds do.
   */
  private static final int TIED_COUNT_PER_WORKER = 64;

  private static final class Group {
    boolean isHot;
    long anchorWeight = -1;
    int host;
    int transactionCount;
    int mostVisitors;
  }

  private record SharedObject(
      int holder, boolean isHot, long weight, int visitorCount, int firstVisitor) {}

  /** A union-find forest over transactions. */
  private final int[] parents;

  private final int workerCount;
  private Group largest;

  HuddlePlanner(int transactionCount, int workerCount) {
    this.workerCount = workerCount;
    parents = new int[transactionCount];
    Arrays.setAll(parents, transaction -> transaction);
  }

  /** Takes what {@link HuddleReport} wrote on each worker, and gives the plan's encoding. */
  ByteWriter draw(List<ByteReader> reports, Hosting hosting, boolean takesEveryone) {
    Hosting.Auction auction = hosting.newAuction();
    Group[] groupsByRoot = anchor(read(reports, auction));
    List<Group> huddles = countHuddles(groupsByRoot);
    huddles.sort(Comparator.comparingInt(huddle -> -huddle.transactionCount));
    largest = huddles.isEmpty() ? new Group() : huddles.getFirst();
    largest.host = auction.winner(largest.host, largest.anchorWeight, largest.transactionCount);
    spread(huddles);
    ByteWriter out =
        HuddlePlan.begin(parents.length, largest.host, largest.transactionCount, isTiedByChance());
    for (int transaction = 0; transaction < parents.length; transaction++) {
      Group group = groupsByRoot[rootOf(transaction)];
      if (group != null && group.isHot) {
        HuddlePlan.add(out, group.host);
      } else {
        HuddlePlan.add(out, takesEveryone ? loneHost(transaction) : NO_HOST);
      }
    }
    return out;
  }

  /** In the order of the workers, whichever way the reports came. */
  private List<SharedObject> read(List<ByteReader> reports, Hosting.Auction auction) {
    ByteReader[] byHolder = new ByteReader[workerCount];
    reports.forEach(report -> byHolder[report.readBelow(workerCount)] = report);
    List<SharedObject> objects = new ArrayList<>();
    Int2IntMap firstByLead = new Int2IntOpenHashMap();
    for (int holder = 0; holder < workerCount; holder++) {
      auction.hear(holder, byHolder[holder]);
      linkLeads(byHolder[holder], firstByLead);
      link(holder, byHolder[holder], objects);
    }
    return objects;
  }

  /** Whether the largest huddle is much more than the visitors of its busiest object. */
  private boolean isTiedByChance() {
    int excess = largest.transactionCount - largest.mostVisitors;
    return 4 * largest.transactionCount > parents.length
        && excess > Math.max(largest.mostVisitors / 8, TIED_COUNT_PER_WORKER * workerCount);
  }

  /** For a transaction that shares no written object. Any worker will do but the busiest. */
  private int loneHost(int transaction) {
    return (largest.host + 1 + transaction % Math.max(1, workerCount - 1)) % workerCount;
  }

  /** Two objects with one hash only make a huddle larger. */
  private void linkLeads(ByteReader report, Int2IntMap firstByLead) {
    for (int left = report.readCount(); left > 0; left--) {
      int lead = report.readInt();
      int transaction = report.readInt();
      firstByLead.putIfAbsent(lead, transaction);
      join(transaction, firstByLead.get(lead));
    }
  }

  /** Returns the root of both. */
  private int join(int first, int second) {
    int root = rootOf(first);
    int otherRoot = rootOf(second);
    parents[Math.max(root, otherRoot)] = Math.min(root, otherRoot);
    return Math.min(root, otherRoot);
  }

  private void link(int holder, ByteReader report, List<SharedObject> objects) {
    while (report.hasMore()) {
      boolean isHot = report.readBoolean();
      long weight = report.readUnsigned();
      int count = report.readCount();
      int visitor = report.readBelow(parents.length);
      objects.add(new SharedObject(holder, isHot, weight, count, visitor));
      int root = rootOf(visitor);
      for (int i = 1; i < count; i++) {
        visitor += report.readBelow(parents.length);
        root = join(root, visitor);
      }
    }
  }

  /** Puts each group where its heaviest object is. */
  private Group[] anchor(List<SharedObject> objects) {
    Group[] groupsByRoot = new Group[parents.length];
    for (SharedObject object : objects) {
      int root = rootOf(object.firstVisitor);
      if (groupsByRoot[root] == null) {
        groupsByRoot[root] = new Group();
      }
      Group group = groupsByRoot[root];
      group.isHot |= object.isHot;
      group.mostVisitors = Math.max(group.mostVisitors, object.visitorCount);
      if (object.weight > group.anchorWeight) {
        group.anchorWeight = object.weight;
        group.host = object.holder;
      }
    }
    return groupsByRoot;
  }

  private List<Group> countHuddles(Group[] groupsByRoot) {
    List<Group> huddles = new ArrayList<>();
    for (int transaction = 0; transaction < parents.length; transaction++) {
      Group group = groupsByRoot[rootOf(transaction)];
      if (group != null && group.isHot && group.transactionCount++ == 0) {
        huddles.add(group);
      }
    }
    return huddles;
  }

  /** The round lasts as long as its busiest host, so smaller huddles make way for larger ones. */
  private void spread(List<Group> huddles) {
    long total = huddles.stream().mapToLong(huddle -> huddle.transactionCount).sum();
    long fairShare = Math.ceilDiv(total, workerCount);
    long limit = Math.max(largest.transactionCount, fairShare * 5 / 4);
    long[] loads = new long[workerCount];
    int spare = 0;
    for (Group huddle : huddles) {
      if (loads[huddle.host] + huddle.transactionCount > limit) {
        do {
          spare = (spare + 1) % workerCount;
        } while (loads[spare] >= fairShare);
        huddle.host = spare;
      }
      loads[huddle.host] += huddle.transactionCount;
    }
  }

  private int rootOf(int transaction) {
    int at = transaction;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }
}
