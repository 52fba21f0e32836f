package baton.engine.cluster.control;

import baton.engine.cluster.format.PartitionRanges;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Provider;
import baton.engine.state.Partitioner;
import baton.engine.state.Partitions;
import baton.engine.state.Placement;
import baton.steps.bytes.Tag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The configuration of one generation: its members, the partitions of each, and the application's
 * code. Members are numbered by their place in it, and worker zero is the leader.
 *
 * @param version the {@link ClusterVersion}, which every member supports. Zero in format 14.
 * @param providers in the order of their keys
 */
@Tag(5)
public record Roster(
    @Tag(1) long generation,
    @Tag(2) List<PartitionAssignment> assignments,
    @Tag(3) DeployedCode code,
    @Tag(4) int version,
    @Tag(value = 5, since = ClusterVersion.V0_4_0) List<Provider> providers)
    implements ControlEntry {
  public static final int NOBODY = -1;

  public Roster {
    if (assignments.isEmpty()) {
      throw new IllegalArgumentException("a roster has a leader");
    } else if (version > lowestVersionOf(assignments)) {
      throw new IllegalArgumentException("a member does not support version " + version);
    }
  }

  public Roster(long generation, List<PartitionAssignment> assignments, DeployedCode code) {
    this(generation, assignments, code, ClusterVersion.FIRST, List.of());
  }

  /** The newest version that any member supports. */
  public int newestVersion() {
    return members().stream().mapToInt(ClusterMember::newestVersion).max().orElseThrow();
  }

  /**
   * Why the version may not rise to {@link #newestVersion}, if so. It needs all the expected
   * workers, since one that is away may be older, and could then not come back.
   */
  public Optional<String> obstacleToRise(int expectedWorkers) {
    int newest = newestVersion();
    List<String> older =
        members().stream()
            .filter(each -> each.newestVersion() < newest)
            .map(ClusterMember::name)
            .toList();
    if (!older.isEmpty()) {
      return Optional.of(
          "Cluster version %d is too new for %s. Upgrade every worker first."
              .formatted(newest, String.join(", ", older)));
    } else if (size() < expectedWorkers) {
      return Optional.of(
          "The cluster has %d of the %d workers of --expect-workers. Start the others first."
              .formatted(size(), expectedWorkers));
    }
    return Optional.empty();
  }

  public Roster withVersion(int laterVersion) {
    return new Roster(generation, assignments, code, laterVersion, providers);
  }

  /** The provider with that key, in a list that is empty if there is none. */
  public List<Provider> providersWith(String key) {
    return providers.stream().filter(each -> each.key().equals(key)).toList();
  }

  /** With those in the place of {@link #providersWith} that key. */
  public Roster withProviders(String key, List<Provider> next) {
    List<Provider> all =
        Stream.concat(providers.stream().filter(each -> !each.key().equals(key)), next.stream())
            .sorted(Comparator.comparing(Provider::key))
            .toList();
    return new Roster(generation, assignments, code, version, all);
  }

  /** The same members and partitions, with that worker in the leader's place. */
  public Roster ledBy(int worker) {
    List<PartitionAssignment> swapped = new ArrayList<>(assignments);
    Collections.swap(swapped, 0, worker);
    return new Roster(generation, swapped, code, version, providers);
  }

  private static int lowestVersionOf(List<PartitionAssignment> assignments) {
    return assignments.stream().mapToInt(each -> each.member().newestVersion()).min().orElseThrow();
  }

  public int size() {
    return assignments.size();
  }

  public ClusterMember member(int worker) {
    return assignments.get(worker).member();
  }

  public List<ClusterMember> members() {
    return assignments.stream().map(PartitionAssignment::member).toList();
  }

  /** See {@link PartitionAssignment#isResting}. */
  public boolean isResting(int worker) {
    return assignments.get(worker).isResting();
  }

  public List<ClusterMember> restingMembers() {
    return assignments.stream()
        .filter(PartitionAssignment::isResting)
        .map(PartitionAssignment::member)
        .toList();
  }

  /** The member's number, or {@link #NOBODY}. */
  public int indexOf(ClusterMember member) {
    return members().indexOf(member);
  }

  public Placement placement(Partitioner partitioner) {
    int[] owners = holders(PartitionAssignment::owned);
    return new Placement(partitioner, size(), partition -> owners[partition]);
  }

  /** For each partition, the worker that has it in that role, or {@link #NOBODY}. */
  public int[] holders(Function<PartitionAssignment, BitSet> role) {
    int[] holders = new int[Partitions.COUNT];
    Arrays.fill(holders, NOBODY);
    for (int worker = 0; worker < size(); worker++) {
      int holder = worker;
      PartitionRanges.forEach(
          role.apply(assignments.get(worker)),
          (from, to) -> Arrays.fill(holders, from, to, holder));
    }
    return holders;
  }
}
