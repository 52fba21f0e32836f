package baton.engine.cluster.membership;

import baton.engine.cluster.port.Member;
import baton.engine.cluster.support.Environment;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Who was lately dismissed as slow. If another worker turns slow soon after, the cause has probably
 * moved with the partitions, and dismissing that one too would cure nothing. Every member keeps
 * this, since any may lead next.
 */
public final class Dismissals {
  private static final long FIRST_REST_MILLIS = 30_000;
  private static final int MOST_DOUBLINGS = 7;

  private final Environment environment;
  private final Set<String> lastNames = new HashSet<>();
  private long lastAt;
  private int doublings;

  Dismissals(Environment environment) {
    this.environment = environment;
  }

  /** One that has returned and is slow again may always go. */
  public boolean allows(Member member) {
    return lastNames.isEmpty()
        || lastNames.contains(member.name())
        || environment.now() - lastAt >= restMillis();
  }

  void add(List<Member> dismissed) {
    List<String> names = dismissed.stream().map(Member::name).toList();
    if (lastNames.isEmpty() || environment.now() - lastAt >= 2 * restMillis()) {
      doublings = 0;
    } else if (!lastNames.containsAll(names)) {
      doublings = Math.min(MOST_DOUBLINGS, doublings + 1);
    }
    lastNames.clear();
    lastNames.addAll(names);
    lastAt = environment.now();
  }

  private long restMillis() {
    return FIRST_REST_MILLIS << doublings;
  }
}
