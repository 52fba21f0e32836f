package baton.engine.cluster.membership;

import baton.engine.cluster.control.Code;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Share;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.layout.Newcomer;
import baton.engine.cluster.layout.Planner;
import baton.engine.cluster.port.Member;
import baton.engine.cluster.port.Notice;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Every;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.wire.Frame;
import baton.engine.cluster.wire.Post;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The leader's plans for joins, leaves and deploys. Work goes on while those who gain partitions or
 * code warm up, so the switch itself takes only one snapshot and one claim.
 */
public final class Steward {
  private static final long LOAD_WINDOW_MILLIS = 500;

  private record Applicant(Newcomer newcomer, long heardAt) {
    Member member() {
      return newcomer.member();
    }
  }

  private final Environment environment;
  private final Post post;
  private final Roster roster;
  private final Set<Member> members;
  private final Set<String> namesAndAddresses = new HashSet<>();
  private final Timeouts timeouts;
  private final Every turn;
  private final Map<String, Applicant> applicants = new TreeMap<>();
  private final Set<Member> leavers = new HashSet<>();

  /**
   * What each worker must fetch. One that is warm early is still told of each new snapshot, or
   * everybody would wait at the switch while it fetched all that it had missed.
   */
  private final Map<Member, CatchUp> gains = new LinkedHashMap<>();

  private final Set<Member> cold = new HashSet<>();

  private final boolean lopsided;
  private final long startedAt;
  private long measuredAt;
  private long measuredCount;
  private boolean isBusy;
  private List<Member> lastWanted;
  private Code nextCode;
  private Roster plan;
  private int planNumber;

  public Steward(Environment environment, Post post, Roster roster) {
    this.environment = environment;
    this.post = post;
    this.roster = roster;
    members = Set.copyOf(roster.members());
    roster
        .members()
        .forEach(member -> namesAndAddresses.addAll(List.of(member.name(), member.address())));
    timeouts = Timeouts.of(environment.settings, roster.size());
    turn = new Every(environment);
    lopsided = Planner.isLopsided(roster);
    startedAt = measuredAt = environment.now();
  }

  /** A restarted member waits until its earlier self has been found dead. */
  public void applied(Newcomer newcomer) {
    Member member = newcomer.member();
    if (!namesAndAddresses.contains(member.name())
        && !namesAndAddresses.contains(member.address())) {
      applicants.values().removeIf(other -> other.member().address().equals(member.address()));
      applicants.put(member.name(), new Applicant(newcomer, environment.now()));
    }
  }

  public void leaving(int worker) {
    leavers.add(roster.member(worker));
  }

  public void deploy(Frame.Deploy request) {
    if (nextCode == null && request.replaced().equals(roster.code().receipt())) {
      nextCode = request.code();
    }
  }

  public void warmed(Frame.Warmed report, Snapshot latest) {
    CatchUp catchUp = report.plan() == planNumber ? gains.get(report.member()) : null;
    if (catchUp != null && catchUp.reached(report.snapshotNumber(), latest.number())) {
      cold.remove(report.member());
    }
  }

  /** Once there is one, it no longer changes. */
  public Optional<Roster> readyPlan() {
    return cold.isEmpty() ? Optional.ofNullable(plan) : Optional.empty();
  }

  /** {@code openedCount}: the positions that this generation has opened or replayed so far. */
  public void tick(Snapshot latest, long openedCount) {
    if (readyPlan().isPresent() || !turn.isDue(timeouts.heartbeatMillis())) {
      return;
    }
    applicants
        .values()
        .removeIf(applicant -> environment.now() - applicant.heardAt() > timeouts.patienceMillis());
    measureLoad(openedCount);
    replan(latest);
    gains.forEach(
        (member, catchUp) ->
            post.send(
                member,
                new Frame.Warm(
                    roster.generation(), planNumber, catchUp.partitions(), latest, plan.code())));
  }

  private void measureLoad(long openedCount) {
    long millis = environment.now() - measuredAt;
    if (millis >= LOAD_WINDOW_MILLIS) {
      isBusy = 1_000 * (openedCount - measuredCount) / millis >= environment.settings.busyPerSecond;
      measuredAt = environment.now();
      measuredCount = openedCount;
    }
  }

  /** A deploy does not wait for anyone to fetch partitions, so it gets a plan of its own. */
  private void replan(Snapshot latest) {
    if (nextCode != null) {
      if (plan == null || !plan.code().equals(nextCode)) {
        adopt(roster.shares(), nextCode, latest);
      }
      return;
    }
    List<Member> wanted = wantedMembers();
    boolean steady = wanted.equals(lastWanted);
    lastWanted = wanted;
    if (plan != null && !wanted.equals(plan.members())) {
      plan = null;
      gains.clear();
      cold.clear();
    }
    boolean isRampOver =
        environment.now() - startedAt
            >= (isBusy ? environment.settings.rampMillis : LOAD_WINDOW_MILLIS);
    if (plan == null && steady && ((lopsided && isRampOver) || !wanted.equals(roster.members()))) {
      adopt(Planner.balanced(roster, wanted, newcomers()), roster.code(), latest);
    }
  }

  /** Being cold matters only under load. */
  private List<Newcomer> newcomers() {
    boolean ramps = isBusy && environment.settings.rampMillis > 0;
    return applicants.values().stream()
        .map(Applicant::newcomer)
        .map(each -> new Newcomer(each.member(), each.onDisk(), each.isCold() && ramps))
        .toList();
  }

  /** The first must be a member now, so if all are leaving, the leader goes last. */
  private List<Member> wantedMembers() {
    List<Member> wanted = new ArrayList<>(roster.members());
    wanted.removeAll(leavers);
    if (wanted.isEmpty()) {
      wanted.add(environment.self);
    }
    applicants.values().forEach(applicant -> wanted.add(applicant.member()));
    return wanted;
  }

  private void adopt(List<Share> shares, Code code, Snapshot latest) {
    plan = new Roster(roster.generation(), shares, code);
    planNumber++;
    gains.clear();
    cold.clear();
    Map<String, BitSet> keptNow = new TreeMap<>();
    roster.shares().forEach(share -> keptNow.put(share.member().name(), share.kept()));
    for (Share share : shares) {
      BitSet gained = share.kept();
      gained.andNot(keptNow.getOrDefault(share.member().name(), new BitSet()));
      if (!gained.isEmpty() || !code.equals(roster.code()) || !members.contains(share.member())) {
        gains.put(share.member(), new CatchUp(gained, latest.number()));
        cold.add(share.member());
      }
    }
    environment.notice(
        Notice.PLANNED_CHANGE,
        "%d workers, of which %d must warm up".formatted(shares.size(), cold.size()));
  }
}
