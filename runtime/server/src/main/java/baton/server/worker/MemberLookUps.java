package baton.server.worker;

import baton.engine.cluster.port.ClusterMember;
import baton.server.net.Address;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Looks up each new member's host name once. A failover makes new connections, and while the name
 * server fails, those can go only to hosts whose addresses this process has had before.
 */
final class MemberLookUps {
  private static final Duration PAUSE = Duration.ofSeconds(2);

  private MemberLookUps() {}

  static void start(Supplier<List<ClusterMember>> members) {
    Thread.ofPlatform().name("member-look-ups").daemon().start(() -> run(members));
  }

  private static void run(Supplier<List<ClusterMember>> members) {
    Set<ClusterMember> found = new HashSet<>();
    try {
      while (true) {
        Thread.sleep(PAUSE);
        List<ClusterMember> present = members.get();
        found.retainAll(Set.copyOf(present));
        for (ClusterMember member : present) {
          if (!found.contains(member)
              && !Address.parse(member.address()).resolve().isUnresolved()) {
            found.add(member);
          }
        }
      }
    } catch (InterruptedException ending) {
      Thread.currentThread().interrupt();
    }
  }
}
