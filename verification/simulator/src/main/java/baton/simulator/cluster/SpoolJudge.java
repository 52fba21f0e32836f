package baton.simulator.cluster;

import static baton.simulator.cluster.LogOracle.require;

import baton.engine.cluster.control.ControlEntry;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.OpenSpools;
import baton.engine.cluster.control.SpooledManifest;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The oracle's own rule for spools. A manifest is committed once it has landed on two that the
 * control stream lists, with no other process's record before it. The control stream must then get
 * that very manifest next, before it lists no spools.
 */
final class SpoolJudge implements SimulatedSpools.Observer {
  private final Consumer<ControlEntry> committed;
  private final Queue<Manifest> uncopied = new ArrayDeque<>();
  private final Map<Long, Set<Integer>> holdersByNumber = new HashMap<>();
  private OpenSpools listed = OpenSpools.NONE;

  SpoolJudge(Consumer<ControlEntry> committed) {
    this.committed = committed;
  }

  @Override
  public void landedInTurn(int node, long epoch, byte[] record) {
    SpooledManifest spooled = SpooledManifest.from(record);
    if (spooled.series() != listed.series()
        || spooled.number() != listed.copiedCount() + uncopied.size()
        || listed.all().stream().noneMatch(open -> open.node() == node && open.epoch() == epoch)) {
      return;
    }
    Set<Integer> holders = holdersByNumber.computeIfAbsent(spooled.number(), _ -> new HashSet<>());
    holders.add(node);
    holders.retainAll(listed.all().stream().map(OpenSpools.Opened::node).toList());
    if (holders.size() == 2) {
      holdersByNumber.clear();
      uncopied.add((Manifest) spooled.entries().getLast());
      spooled.entries().forEach(committed);
    }
  }

  @Override
  public void outlived(int node) {
    holdersByNumber.values().forEach(holders -> holders.remove(node));
  }

  @Override
  public void trimmed(byte[] record) {
    SpooledManifest spooled = SpooledManifest.from(record);
    long place = spooled.number() - listed.copiedCount();
    require(
        spooled.series() != listed.series() || place < 0 || place >= uncopied.size(),
        "a committed manifest was trimmed before it was copied");
  }

  /** Takes each committed entry of the control stream, and passes on all but the copies. */
  void inControlStream(ControlEntry entry) {
    if (entry instanceof OpenSpools next) {
      list(next);
    } else if (!(entry instanceof Manifest manifest && isCopy(manifest))) {
      committed.accept(entry);
    }
  }

  private boolean isCopy(Manifest manifest) {
    Manifest original = uncopied.poll();
    require(
        original == null || outlineOf(original).equals(outlineOf(manifest)),
        "another manifest has taken the place of one that spools committed");
    return original != null;
  }

  private void list(OpenSpools next) {
    require(
        uncopied.isEmpty() || (next.all().size() > 1 && next.series() == listed.series()),
        "the spools were closed before all that they committed was copied");
    if (next.series() != listed.series()) {
      holdersByNumber.clear();
    }
    listed = next;
  }

  private static List<Object> outlineOf(Manifest manifest) {
    return List.of(
        manifest.next(),
        manifest.settledPosition(),
        manifest.batches().stream()
            .map(each -> List.of(each.firstPosition(), each.digest()))
            .toList());
  }
}
