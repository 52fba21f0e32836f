package baton.engine.cluster.layout;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Says which members are least likely to fail together with an owner: those in another zone, and
 * then those on another machine. Where all seem to be on one machine, as virtual machines that were
 * cloned while running do, those at another host address come next.
 */
final class FailureDomains {
  private static final int SAME_WORKER = -1;
  private static final int OTHER_HOST = 1;
  private static final int OTHER_MACHINE = 2;
  private static final int OTHER_ZONE = 4;

  private final List<ClusterMember> members;
  private final List<String> hosts;

  /** Otherwise an older worker would seem alone on its machine, and get everybody's standbys. */
  private final boolean areMachinesKnown;

  FailureDomains(List<ClusterMember> members) {
    this.members = members;
    hosts = members.stream().map(ClusterMember::host).toList();
    areMachinesKnown =
        members.stream().allMatch(each -> each.newestVersion() >= ClusterVersion.V0_4_0);
  }

  /**
   * The workers that may be its standbys, in the order to ask them. Each domain begins with the
   * workers after its first, and its own workers begin at even steps from there. So standbys are
   * spread evenly, and so is the load when a whole domain is lost.
   */
  List<Integer> farthestFrom(int owner) {
    int[] distances =
        IntStream.range(0, members.size()).map(worker -> distance(owner, worker)).toArray();
    int greatest = Arrays.stream(distances).max().orElseThrow();
    List<Integer> near = new ArrayList<>();
    List<Integer> far = new ArrayList<>();
    for (int worker = 0; worker < distances.length; worker++) {
      (distances[worker] == greatest ? far : near).add(worker);
    }
    // All workers before the domain's first are far, so its number is also a place among those.
    Collections.rotate(far, -near.getFirst() - near.indexOf(owner) * far.size() / near.size());
    return far;
  }

  private int distance(int owner, int worker) {
    if (owner == worker) {
      return SAME_WORKER;
    }
    ClusterMember one = members.get(owner);
    ClusterMember other = members.get(worker);
    int distance = one.zone().equals(other.zone()) ? 0 : OTHER_ZONE;
    if (!hosts.get(owner).equals(hosts.get(worker))) {
      distance += areMachinesKnown && one.machine() != other.machine() ? OTHER_MACHINE : OTHER_HOST;
    }
    return distance;
  }
}
