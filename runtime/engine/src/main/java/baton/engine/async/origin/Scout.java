package baton.engine.async.origin;

import static baton.engine.async.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.async.common.AsyncContext;
import baton.engine.async.common.AsyncCounter;
import baton.engine.async.common.AsyncCounters;
import baton.engine.async.common.RequestRules;
import baton.engine.async.common.SlotList;
import baton.engine.async.wire.AsyncMessage;
import baton.engine.async.wire.AsyncOutbox;
import baton.engine.async.wire.Loan;
import baton.engine.async.wire.Need;
import baton.engine.batch.Submission;
import baton.engine.run.CrashMarker;
import baton.engine.run.RunAhead;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.steps.Facts;
import baton.steps.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * Prepares a request that did not stand for its run on a host. It tries the request on its luggage,
 * on stale copies of busy objects and on stand-ins, which finds its other keys at once, and takes
 * those that are cold. Each trial is undone, so a wrong guess costs only time.
 *
 * <p>Luggage cannot be recalled, so a scout never waits for an object: every owner answers at once.
 */
final class Scout {
  private final AsyncContext context;
  private final Limits budget;
  private final AsyncOutbox outbox;
  private final AsyncCounters counters;
  private final StepExecutor executor;
  private final RunAhead<ValueSlot> standIns;
  private final BusyHints hints;
  private final RetrialPolicy retrials = new RetrialPolicy();
  private final Trial trial = new Trial();
  private long nowNanos;
  private long timeMillis;

  Scout(AsyncContext context, AsyncOutbox outbox, CrashMarker marker, AsyncCounters counters) {
    this.context = context;
    this.outbox = outbox;
    this.counters = counters;
    budget = context.budget();
    executor = new StepExecutor(context.program(), outbox.self());
    executor.noteVisitsIn(marker);
    standIns = new RunAhead<>(context.types().count(), ValueSlot::new);
    hints = new BusyHints(context.tuning().hintMillis());
  }

  /** The second is the log's time, which trials are told. */
  void setClocks(long monotonicNanos, long logMillis) {
    nowNanos = monotonicNanos;
    timeMillis = logMillis;
  }

  boolean isKnownBusy(EntityType type, String key) {
    return hints.find(type, key) instanceof BusyHints.Hint hint && nowNanos < hint.expiresNanos;
  }

  /** {@code hasAllKeys} if its traveller came to the end. */
  void begin(OpenRequest request, List<Loan> luggage, boolean hasAllKeys) {
    request.keys = new SlotList<>();
    request.hasNews = !hasAllKeys && request.submission() instanceof Submission.Call;
    for (Loan loan : luggage) {
      ScoutedKey key = keyOf(request, loan.type(), loan.key());
      if (!key.isLuggage()) {
        noteLoan(key, loan);
      }
    }
    if (RequestRules.firstKeyOf(request.submission(), context.types()) instanceof Need first) {
      keyOf(request, first.type(), first.key()).writes = first.writes();
    }
    int foundCount = request.keys.inOrder().size();
    tryIfWorthwhile(request);
    for (int i = 0; i < foundCount; i++) {
      if (request.keys.inOrder().get(i) instanceof ScoutedKey key && !key.isLuggage()) {
        take(request, key);
      }
    }
    joinUnlessAwaiting(request);
  }

  void lent(OpenRequest request, Loan loan) {
    ScoutedKey key = request.keys.find(loan.type(), loan.key());
    require(!key.isLuggage(), "a request takes each object once", key);
    boolean isAsGuessed = key.isGuessedAbsent && loan.stored() == ValueSlot.ABSENT;
    request.hasNews |= key.loan == null && !isAsGuessed && !context.types().isRecord(key.type);
    noteLoan(key, loan);
    hints.forget(key.type, key.key);
    answered(request);
  }

  /** The request is null if the answer only corrects a hint. */
  void busy(OpenRequest request, AsyncMessage.Busy busy) {
    BusyHints.Hint hint = hints.note(busy, nowNanos);
    if (busy.stale() != null) {
      standIns.offerSample(busy.type(), busy.stale());
    }
    if (request != null) {
      ScoutedKey key = request.keys.find(busy.type(), busy.key());
      request.hasNews |= key.loan == null && hint.hasValue() && !context.types().isRecord(key.type);
      key.hint = hint;
      answered(request);
    }
  }

  private void answered(OpenRequest request) {
    require(request.awaitedCount > 0, "each take is answered once");
    if (--request.awaitedCount == 0) {
      tryIfWorthwhile(request);
      joinUnlessAwaiting(request);
    }
  }

  private void tryIfWorthwhile(OpenRequest request) {
    if (request.hasNews
        && request.trialCount++ < context.tuning().maxTrials()
        && request.submission() instanceof Submission.Call call) {
      request.hasNews = false;
      if (request.streak != null && request.streak.skipsNext()) {
        return;
      }
      int knownCount = findingCount(request);
      trial.run(request, call);
      if (request.streak != null) {
        request.streak.note(findingCount(request) > knownCount);
      }
      request.streak =
          retrials.after(
              executor.lastWorkflow(), request.trialCount, request.keys.inOrder().size());
    }
  }

  /** Each key counts once, and once more if it is written. */
  private static int findingCount(OpenRequest request) {
    int count = 0;
    for (ScoutedKey key : request.keys.inOrder()) {
      count += key.writes ? 2 : 1;
    }
    return count;
  }

  private void take(OpenRequest request, ScoutedKey key) {
    int uses = 1;
    int writes = key.writes ? 1 : 0;
    if (hints.find(key.type, key.key) instanceof BusyHints.Hint hint && !hint.isBeingRenewed) {
      hint.isBeingRenewed = true;
      uses += hint.uses;
      writes += hint.writes;
    }
    request.awaitedCount++;
    outbox.sendToOwner(
        key.key, new AsyncMessage.Take(request.age, key.type, key.key, uses, writes));
  }

  private void joinUnlessAwaiting(OpenRequest request) {
    if (request.awaitedCount > 0) {
      return;
    }
    List<ScoutedKey> keys = request.keys.inOrder();
    ScoutedKey anchor = HostChoice.anchorOf(keys);
    List<Loan> luggage = new ArrayList<>(keys.size());
    List<Need> needs = new ArrayList<>(keys.size());
    for (ScoutedKey key : keys) {
      if (key.isLuggage()) {
        luggage.add(key.loan);
      } else {
        require(key.hint != null, "each key is luggage or busy", key);
        key.hint.uses++;
        key.hint.writes += key.writes ? 1 : 0;
        needs.add(key == anchor ? 0 : needs.size(), new Need(key.type, key.key, key.writes));
      }
    }
    counters.increment(AsyncCounter.JOINS);
    request.keys = null;
    boolean isRouted = anchor == null || !anchor.isRemembered;
    outbox.send(
        anchor == null ? context.topology().homeHostOf(outbox.self()) : anchor.hint.busy.host(),
        new AsyncMessage.Join(
            request.age, request.submission(), request.fingerprint, isRouted, 0, luggage, needs));
  }

  private void noteLoan(ScoutedKey key, Loan loan) {
    key.loan = loan;
    key.load(loan.stored());
    standIns.offerSample(loan.type(), loan.stored());
  }

  private static ScoutedKey keyOf(OpenRequest request, EntityType type, String key) {
    return request.keys.find(type, key) instanceof ScoutedKey known
        ? known
        : request.keys.add(new ScoutedKey(type, key));
  }

  private final class Trial implements StepExecutor.Scope<ValueSlot> {
    private final List<ScoutedKey> unasked = new ArrayList<>();
    private OpenRequest request;

    void run(OpenRequest tried, Submission.Call call) {
      request = tried;
      counters.increment(AsyncCounter.TRIALS);
      executor.runOnce(this, context.provisionalFacts(request.age, timeMillis, budget), call);
      executor.undo().revert(0, executor.undo().mark());
      executor.undo().clear();
      standIns.finish(
          (type, key, writes) -> {
            if (request.keys.find(type, key) instanceof ScoutedKey known) {
              known.writes |= writes && !call.isRead();
            }
          });
      for (ScoutedKey key : request.keys.inOrder()) {
        if (key.value() instanceof ValueSlot value && value.isChanged()) {
          key.writes |= !call.isRead();
          value.setChanged(false);
        }
      }
      if (executor.takeDecodedBytes() >= context.tuning().largeBytes()) {
        request.keys.inOrder().forEach(ScoutedKey::dropDecoded);
      }
      unasked.forEach(key -> take(request, key));
      unasked.clear();
    }

    @Override
    public ValueSlot enter(EntityType type, String key, boolean creates) {
      ScoutedKey known = request.keys.find(type, key);
      if (known == null && !RunAhead.isDerivedFromUnknown(key)) {
        known = discover(type, key, creates);
      }
      return known != null && known.value() instanceof ValueSlot value
          ? value
          : standIns.standIn(type, key, creates, 0, executor);
    }

    /** Of the requests that find a hint expired, the first asks again for all. */
    private ScoutedKey discover(EntityType type, String key, boolean creates) {
      ScoutedKey found = request.keys.add(new ScoutedKey(type, key));
      if (hints.find(type, key) instanceof BusyHints.Hint hint
          && (nowNanos < hint.expiresNanos || hint.isBeingRenewed)) {
        counters.increment(AsyncCounter.HINT_HITS);
        found.hint = hint;
        found.isRemembered = true;
      } else {
        found.isGuessedAbsent = creates;
        unasked.add(found);
      }
      return found;
    }

    @Override
    public void wrote(ValueSlot slot, int fromMark, int toMark) {
      slot.setChanged(true);
    }

    @Override
    public boolean isUnderBudget() {
      return true;
    }

    @Override
    public long position(Facts facts) {
      return 0;
    }
  }
}
