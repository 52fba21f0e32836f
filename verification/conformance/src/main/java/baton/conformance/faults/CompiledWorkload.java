package baton.conformance.faults;

import baton.conformance.schedule.PlainAndCompiled;
import baton.conformance.schedule.Scenario;
import baton.conformance.schedule.Scenario.Request;
import baton.conformance.schedule.Scenarios;
import baton.conformance.schedule.SerialRun;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.state.StateKey;
import baton.simulator.cluster.SimulatedWorkload;
import baton.steps.Facts;
import baton.steps.PendingEffect;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import baton.testkit.Call;
import baton.testkit.Testkit;
import baton.testkit.state.StateText;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * The requests of one seed of the fault simulator: a ticket sale, or an application made to
 * conflict. Some of them give a result that shows which release of the code ran them.
 */
final class CompiledWorkload implements SimulatedWorkload {
  enum Traffic {
    USUAL,
    PENDING,
    RUNS,
    INDEXES,
    RACES,
    READS,
    CALLBACKS,
    SIZES
  }

  private static final String MARK_KEYS = "ab";

  private final boolean hasPending;
  private final List<PlainAndCompiled> releases;
  private final List<Request> requests = new ArrayList<>();
  private final List<Submission.Call> calls;
  private final List<Call> reads = new ArrayList<>();

  CompiledWorkload(long seed, Traffic traffic) {
    hasPending = traffic == Traffic.PENDING || traffic == Traffic.RUNS;
    SplittableRandom random = new SplittableRandom(~seed);
    boolean isOnSale = random.nextBoolean();
    releases =
        switch (traffic) {
          case USUAL -> isOnSale ? FaultApplications.TICKETS : FaultApplications.TANGLE;
          case PENDING -> FaultApplications.AUCTION;
          case RUNS -> FaultApplications.ERRANDS;
          case INDEXES -> FaultApplications.REGISTRY;
          case RACES -> FaultApplications.RACES;
          case READS -> FaultApplications.CENSUS;
          case CALLBACKS -> FaultApplications.EXCHANGE;
          case SIZES -> FaultApplications.ARCHIVE;
        };
    Scenario scenario =
        switch (traffic) {
          case USUAL -> isOnSale ? Scenarios.tickets(random) : Scenarios.tangle(random);
          case PENDING -> Scenarios.auction(random);
          case RUNS -> Scenarios.errands(random);
          case INDEXES -> Scenarios.registry(random);
          case RACES -> Scenarios.races(random);
          case READS -> Scenarios.census(random);
          case CALLBACKS -> Scenarios.exchange(random);
          case SIZES -> Scenarios.archive(random);
        };
    for (Request request : scenario.requests()) {
      if (releases.getFirst().submission(request.id(), request.call()).isRead()) {
        reads.add(request.call());
        continue;
      }
      requests.add(request);
      if (random.nextInt(6) == 0) {
        String key = "" + MARK_KEYS.charAt(random.nextInt(MARK_KEYS.length()));
        requests.add(
            new Request(key + "-mark-" + requests.size(), Call.of("Edition", "mark", key)));
      }
    }
    calls =
        requests.stream()
            .map(request -> releases.getFirst().submission(request.id(), request.call()))
            .toList();
  }

  @Override
  public List<Program> releases() {
    return releases.stream().map(PlainAndCompiled::program).toList();
  }

  @Override
  public List<Submission.Call> calls() {
    return calls;
  }

  @Override
  public String answerTo(PendingEffect effect, int number) {
    return Scenarios.answerTo(effect, number);
  }

  @Override
  public List<Submission.Call> reads() {
    return reads.stream().map(read -> releases.getFirst().submission("read", read)).toList();
  }

  @Override
  public Reference newReference() {
    return new PlainRun();
  }

  private final class PlainRun implements Reference {
    private final Testkit oracle = releases.getFirst().plain().newTestkit();
    private final Set<List<Object>> everSent = new HashSet<>();
    private boolean awaitsNothing = true;

    @Override
    public boolean run(String requestId, InternalCall call, Facts facts) {
      baton.testkit.Reply reply = oracle.run(requestId, facts, call);
      notePending();
      return !reply.equals(baton.testkit.Reply.GAP);
    }

    @Override
    public boolean mayCommitIdly(InternalCall call) {
      return SerialRun.isWakeOfARun(call, oracle);
    }

    @Override
    public boolean hasSent(StateKey sender, PendingEffect effect) {
      return everSent.contains(List.of(sender.toString(), effect));
    }

    @Override
    public boolean awaitsNothing() {
      return awaitsNothing;
    }

    private void notePending() {
      if (!hasPending) {
        return;
      }
      awaitsNothing = true;
      oracle
          .state()
          .forEach(
              (entity, _) -> {
                List<PendingEffect> effects = oracle.pendingEffects(entity);
                effects.forEach(effect -> everSent.add(List.of(entity, effect)));
                awaitsNothing &= effects.isEmpty() && oracle.dueTime(entity).isEmpty();
              });
    }

    @Override
    public Predicate<SubmissionReply> run(int callIndex, int release, Facts facts) {
      Request request = requests.get(callIndex);
      boolean isMark = request.call().className().equals("Edition");
      Call call =
          isMark
              ? Call.of("Edition", "markAs", request.id().substring(0, 1), release)
              : request.call();
      baton.testkit.Reply expected = oracle.run(request.id(), facts, call);
      notePending();
      SubmissionReply.Status status =
          expected.committed() ? SubmissionReply.Status.COMMITTED : SubmissionReply.Status.ABORTED;
      return reply ->
          reply.status() == status
              && expected.agreesWith(baton.testkit.Reply.of(expected.committed(), reply.body()));
    }

    @Override
    public boolean isRightRead(int readIndex, Facts facts, SubmissionReply reply) {
      return SerialRun.isRightRead(oracle.run("read", facts, reads.get(readIndex)), reply);
    }

    @Override
    public void checkState(Map<StateKey, byte[]> stored) {
      var expected = oracle.state();
      var actual = releases.getFirst().describe(stored);
      if (!actual.equals(expected)) {
        throw new AssertionError(
            "the disks differ from the serial run at "
                + StateText.difference(expected, actual).orElseThrow());
      }
    }
  }
}
