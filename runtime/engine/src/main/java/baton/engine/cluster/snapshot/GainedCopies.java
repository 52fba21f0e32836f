package baton.engine.cluster.snapshot;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.PackedDelta;
import baton.engine.cluster.wire.Message.Gain;
import baton.engine.state.Change;
import baton.engine.state.Partitions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Packs an owner's changes for the workers that a planned change will give its partitions. In the
 * log they would have to read the whole cluster's deltas to find theirs, and would still be behind
 * when everybody stops for the switch.
 */
final class GainedCopies {
  record Copy(ClusterMember member, BitSet partitions, List<Chunk> chunks) {}

  private final List<Gain> gains = new ArrayList<>();

  GainedCopies(List<Gain> all, BitSet owned) {
    for (Gain gain : all) {
      if (gain.partitions().intersects(owned)) {
        BitSet shared = (BitSet) owned.clone();
        shared.and(gain.partitions());
        gains.add(new Gain(gain.member(), shared));
      }
    }
  }

  /** Blocks. A partition may get both a new owner and a new standby, which takes a further pass. */
  List<Copy> pack(List<Change> changes, long hashSeed) {
    List<Copy> copies = new ArrayList<>();
    for (List<Gain> left = new ArrayList<>(gains); !left.isEmpty(); ) {
      int[] gainers = new int[Partitions.COUNT];
      Arrays.fill(gainers, Roster.NOBODY);
      List<Gain> pass = new ArrayList<>();
      for (Gain gain : left) {
        if (gain.partitions().stream().allMatch(partition -> gainers[partition] == Roster.NOBODY)) {
          gain.partitions().stream().forEach(partition -> gainers[partition] = pass.size());
          pass.add(gain);
        }
      }
      left.removeAll(pass);
      PackedDelta delta =
          new PackedDelta(
              changes.stream().filter(each -> gainers[each.partition()] != Roster.NOBODY).toList(),
              hashSeed,
              gainers);
      for (int i = 0; i < pass.size(); i++) {
        copies.add(new Copy(pass.get(i).member(), pass.get(i).partitions(), delta.chunksOf(i)));
      }
    }
    return copies;
  }
}
