package baton.engine.cluster.control;

import baton.engine.cluster.format.Ranges;
import baton.engine.cluster.port.Member;
import baton.engine.state.Partitions;
import baton.engine.state.Placement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** Who runs which code on which partitions, fixed for a generation. Worker zero leads. */
public record Roster(long generation, List<Share> shares, Code code) implements Entry {
  public static final int NOBODY = -1;

  public Roster {
    if (shares.isEmpty()) {
      throw new IllegalArgumentException("a roster has a leader");
    }
  }

  public int size() {
    return shares.size();
  }

  public Member member(int worker) {
    return shares.get(worker).member();
  }

  public List<Member> members() {
    return shares.stream().map(Share::member).toList();
  }

  /** The member's number, or {@link #NOBODY}. */
  public int indexOf(Member member) {
    return members().indexOf(member);
  }

  public Placement placement() {
    int[] owners = holders(Share::owned);
    return new Placement(size(), partition -> owners[partition]);
  }

  /** For each partition, the worker that has it in that role, or {@link #NOBODY}. */
  public int[] holders(Function<Share, BitSet> role) {
    int[] holders = new int[Partitions.COUNT];
    Arrays.fill(holders, NOBODY);
    for (int worker = 0; worker < size(); worker++) {
      int holder = worker;
      Ranges.forEach(
          role.apply(shares.get(worker)), (from, to) -> Arrays.fill(holders, from, to, holder));
    }
    return holders;
  }
}
