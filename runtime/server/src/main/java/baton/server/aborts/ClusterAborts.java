package baton.server.aborts;

import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.port.ClusterMember;
import baton.server.net.PeerQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gathers the {@link RecentAborts} of every member, when an operator asks. For any thread. */
public final class ClusterAborts {
  private static final PeerQuery.Format<AbortFilter, AbortGroup> FORMAT =
      new PeerQuery.Format<>(
          0x3F73_7472_6F62_61FFL,
          0x2173_7472_6F62_61FFL,
          ProtoCodec.of(AbortFilter.class),
          ProtoCodec.of(AbortGroup.class));

  /** Stands among the silent workers while this one is no member, and so knows of no others. */
  static final String UNKNOWN_MEMBERS = "the other workers";

  /**
   * What the members have answered.
   *
   * @param groups the latest first
   * @param silentWorkers those whose aborts are missing, since they did not answer in time
   */
  public record Report(List<AbortGroup> groups, List<String> silentWorkers) {}

  private final RecentAborts own = new RecentAborts();
  private final ClusterMember self;
  private final Supplier<List<ClusterMember>> members;
  private final PeerQuery<AbortFilter, AbortGroup> query;

  /** Any thread may use the sender. */
  public ClusterAborts(
      ClusterMember self,
      Supplier<List<ClusterMember>> members,
      BiConsumer<String, byte[]> sender) {
    this.self = self;
    this.members = members;
    this.query = new PeerQuery<>(FORMAT, this::respond, self, sender);
  }

  /** Where this worker's own aborts go. */
  public RecentAborts own() {
    return own;
  }

  public CompletableFuture<Report> ask(AbortFilter filter) {
    List<ClusterMember> present = members.get();
    List<ClusterMember> asked = new ArrayList<>(List.of(self));
    present.stream().filter(member -> !member.address().equals(self.address())).forEach(asked::add);
    return query
        .ask(asked, filter)
        .thenApply(
            all ->
                new Report(
                    merge(all.items()),
                    present.isEmpty() ? List.of(UNKNOWN_MEMBERS) : all.silentWorkers()));
  }

  /** Returns false if the peer message is neither a question about aborts nor an answer. */
  public boolean receive(String fromAddress, byte[] peerMessage) {
    return query.receive(fromAddress, peerMessage);
  }

  private void respond(AbortFilter filter, Consumer<List<AbortGroup>> answer) {
    answer.accept(own.list(filter));
  }

  private static List<AbortGroup> merge(List<AbortGroup> groups) {
    Map<AbortFilter, AbortGroup> merged = new HashMap<>();
    for (AbortGroup group : groups) {
      merged.merge(new AbortFilter(group.workflow(), group.error()), group, AbortGroup::plus);
    }
    Comparator<AbortGroup> latestFirst = Comparator.comparingLong(group -> -group.lastMillis());
    return merged.values().stream().sorted(latestFirst).toList();
  }
}
