package baton.engine.cluster.membership;

import baton.engine.cluster.code.Library;
import baton.engine.cluster.control.Agreement;
import baton.engine.cluster.control.Chain;
import baton.engine.cluster.control.Code;
import baton.engine.cluster.control.History;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Share;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.layout.Planner;
import baton.engine.cluster.port.Halt;
import baton.engine.cluster.port.Member;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Every;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.wire.Frame;
import baton.engine.cluster.wire.Post;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The winner of a claim, until its roster counts. */
public final class Founding {
  private static final int SUMMONS_COUNT = 3;

  /** All that the leader of a new generation starts from. */
  public record Charter(
      Roster roster, Agreement agreement, Snapshot snapshot, History history, Chain chain) {}

  private final Environment environment;
  private final Post post;
  private final Jobs jobs;
  private final Library library;
  private final History history;
  private final Chain chain;
  private final Consumer<Charter> founded;
  private final List<Member> lastMembers;
  private final Timeouts timeouts;
  private final Every summons;
  private final Map<String, Member> gathered = new TreeMap<>();
  private boolean gathering;
  private long gatheringPatienceMillis;
  private long lastArrivalAt;
  private Code code;

  public Founding(
      Environment environment,
      Post post,
      Library library,
      Victory victory,
      Consumer<Charter> founded) {
    this.environment = environment;
    this.post = post;
    this.library = library;
    this.founded = founded;
    jobs = new Jobs(environment);
    history = victory.history();
    chain = new Chain(environment, history);
    lastMembers = history.roster().map(Roster::members).orElse(List.of());
    timeouts = Timeouts.of(environment.settings, lastMembers.size());
    summons = new Every(environment);
    code = history.code().orElse(null);
    switch (victory) {
      case Victory.Cold(_, boolean hasServed) ->
          gather(hasServed ? timeouts.silenceMillis() : timeouts.patienceMillis());
      case Victory.Failover(_, List<Member> survivors) ->
          record(Planner.afterFailure(history.roster(), survivors));
      case Victory.Planned(_, Roster plan) -> {
        // Replay must use the code that first ran, so code changes only right at a snapshot.
        // If that holds a kind which the review did not know of, the deploy is reviewed again.
        Snapshot last = history.snapshot().orElseThrow();
        if (history.manifests().isEmpty()
            && last.storedKinds().size() == plan.code().storedKindCount()) {
          code = code.replacedBy(plan.code(), last.position());
        }
        record(plan.shares());
      }
    }
  }

  public long generation() {
    return history.generation();
  }

  public boolean hasFailed() {
    return chain.hasEnded()
        || Math.max(chain.troubleMillis(), jobs.troubleMillis())
            > environment.settings.logPatienceMillis;
  }

  public void joined(Member member) {
    if (gathering
        && !member.name().equals(environment.self.name())
        && !member.equals(gathered.get(member.name()))) {
      gathered.values().removeIf(other -> other.address().equals(member.address()));
      gathered.put(member.name(), member);
      lastArrivalAt = environment.now();
      finishGathering();
    }
  }

  public void tick() {
    jobs.tick();
    chain.tick();
    if (gathering && summons.isDue(gatheringPatienceMillis / SUMMONS_COUNT)) {
      missing()
          .forEach(member -> post.send(member, new Frame.Summon(generation(), environment.self)));
    }
    finishGathering();
  }

  /** Not needed once the charter has been handed over. */
  public void abandon() {
    jobs.close();
    chain.close();
  }

  private void gather(long patienceMillis) {
    gatheringPatienceMillis = patienceMillis;
    gathering = true;
    lastArrivalAt = environment.now();
    if (code == null) {
      byte[] bytes =
          library
              .startCode()
              .orElseThrow(
                  () ->
                      new Halt(
                          "The log is empty, so this worker needs an application to start with."));
      jobs.insist(
          _ -> Blobs.write(environment.log, Streams.CODE, bytes),
          receipt -> {
            code = new Code(receipt, library.startHash(), 0);
            finishGathering();
          });
    }
  }

  private List<Member> missing() {
    return lastMembers.stream()
        .filter(
            member ->
                !gathered.containsKey(member.name())
                    && !member.name().equals(environment.self.name()))
        .toList();
  }

  private void finishGathering() {
    if (!gathering || code == null) {
      return;
    }
    boolean allHere =
        gathered.size() + 1 >= environment.settings.expectedWorkers && missing().isEmpty();
    if (allHere || environment.now() - lastArrivalAt >= gatheringPatienceMillis) {
      gathering = false;
      List<Member> members = new ArrayList<>(List.of(environment.self));
      // Workers on one host then share a row of the grid, whose packets need not leave it.
      gathered.values().stream()
          .sorted(Comparator.comparing(Member::address))
          .forEach(members::add);
      record(Planner.afterFailure(history.roster(), members));
    }
  }

  private void record(List<Share> shares) {
    Roster roster = new Roster(generation(), shares, code);
    Agreement agreement = Agreement.of(environment.proposedSettings());
    Snapshot snapshot =
        history
            .snapshot()
            .orElseGet(() -> Snapshot.first(environment.effects.secretRandom(), generation()));
    chain.record(
        history.snapshot().isPresent()
            ? List.of(roster, agreement)
            : List.of(roster, agreement, snapshot),
        () -> founded.accept(new Charter(roster, agreement, snapshot, history, chain)));
  }
}
