package baton.server.history;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.Submission;
import baton.engine.replay.CallsInOrder;
import baton.engine.state.StateKey;
import baton.server.archive.Past;
import baton.steps.Facts;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import baton.steps.run.SavedRequest;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds one past request with the state that it saw, and runs it. It needs a {@code RunnerThread}.
 */
public final class RequestReplay implements Rerun.Observer {
  private final Past past;
  private final String id;

  /** Null until it has run. */
  private SavedRequest found;

  private RequestReplay(Past past, String id) {
    this.past = past;
    this.id = id;
  }

  /** Of an ID that has expired and was used again, the latest. */
  public static SavedRequest find(Past past, String id, Allowance allowance) throws IOException {
    RequestReplay search = new RequestReplay(past, id);
    Selection selection =
        Selection.of(past, batch -> batch.calls().stream().anyMatch(search::isWanted), allowance);
    // The last may only have the rest of the request's batch, which a snapshot has split.
    for (Stretch stretch : selection.stretches().reversed()) {
      FollowedState state = new FollowedState(selection.partitioner(), allowance);
      state.follow(past, List.of(stretch.keys()), stretch.start().number(), _ -> {});
      Program program = past.programAt(stretch.start().position());
      Rerun.run(stretch, program, state.storedFormsOf(stretch.keys()), search, allowance);
      if (search.found != null) {
        return search.found;
      }
    }
    throw new HistoryRefused(
        "No request has that ID; reads are never logged. " + selection.reach().describe());
  }

  /** Returns a line of JSON, in which an abort has its stack trace. */
  public static String run(SavedRequest saved) {
    Map<StateKey, byte[]> state = new HashMap<>();
    saved
        .entities()
        .forEach(each -> state.put(new StateKey(each.typeName(), each.key()), each.stored()));
    Program program = Programs.loadTracing(saved.jar());
    Facts facts = saved.facts();
    Batch batch =
        new Batch(
            facts.position(),
            facts.timeMillis(),
            facts.seedHigh(),
            facts.seedLow(),
            facts.limits());
    Submission.Call call = new Submission.Call(saved.requestId(), saved.call());
    byte[] imposedError = saved.imposedError().length == 0 ? null : saved.imposedError();
    var logged = new BatchPart.LoggedCall(0, facts.position(), call, imposedError);
    CallsInOrder.Result result =
        new CallsInOrder(program, state::get, () -> true).run(batch, logged, _ -> true);
    return RequestJson.of(program, program.newStateWriter(), facts, call, result);
  }

  @Override
  public Predicate<StateKey> watchedIn(BatchPart.LoggedCall logged) {
    return isWanted(logged) ? _ -> true : _ -> false;
  }

  @Override
  public void ran(Facts facts, BatchPart.LoggedCall logged, CallsInOrder.Result result) {
    if (isWanted(logged)) {
      found =
          new SavedRequest(
              logged.call().requestId(),
              logged.call().call(),
              logged.imposedError() == null ? new byte[0] : logged.imposedError(),
              facts,
              result.touched().stream()
                  .filter(each -> each.before() != null)
                  .map(each -> new SavedRequest.Seen(each.type().name(), each.key(), each.before()))
                  .toList(),
              past.jarAt(logged.position()));
    }
  }

  private boolean isWanted(BatchPart.LoggedCall logged) {
    return RequestJson.idOf(logged.position(), logged.call()).equals(id);
  }
}
