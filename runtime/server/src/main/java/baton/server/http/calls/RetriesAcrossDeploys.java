package baton.server.http.calls;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.server.http.backend.Backend;
import baton.server.http.backend.CallGroup;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.steps.calls.Catalogue;
import baton.steps.calls.RetryTerms;
import baton.steps.calls.UnorderedArrays;
import baton.steps.program.Program;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Gives a retry its first reply even if a deploy has come between. The new code may refuse the same
 * JSON, or encode it differently so that it seems to conflict with the ID's first use.
 *
 * <p>So the ID of each such call is looked up. If it has been used, the call is parsed again with
 * the code of that time and submitted, which yields the stored reply or a true conflict. Nothing
 * here runs a workflow, or uses up a free ID.
 *
 * <p>Two kinds of retry need that even without a deploy: one whose ID only an earlier release took,
 * and one that names other {@link UnorderedArrays} than its first call did, whose jar stored no
 * {@link RetryTerms}.
 *
 * <p>The same goes for a read whose workflow was once logged, since it may have a stored reply.
 *
 * <p>A call that fits no workflow is looked up even if this worker knows of no deploy, since it may
 * have missed one. Only an answer from a batch shows that its code is the cluster's.
 */
final class RetriesAcrossDeploys {
  private static final Refusal IN_DOUBT =
      Refusal.unavailable("this worker could not look up an earlier reply");

  private record Rereading(int index, Submission.Call call) {}

  private final Backend backend;
  private final Program readWith;
  private final HttpExchange exchange;
  private final CallEntry[] entries;
  private final SubmissionReply[] replies;
  private final Runnable done;

  /** It corrects the two arrays, which have a place for each entry, and then runs {@code done}. */
  RetriesAcrossDeploys(
      Backend backend,
      Program readWith,
      HttpExchange exchange,
      CallEntry[] entries,
      SubmissionReply[] replies,
      Runnable done) {
    this.backend = backend;
    this.readWith = readWith;
    this.exchange = exchange;
    this.entries = entries;
    this.replies = replies;
    this.done = done;
  }

  /** {@code reader} reads the request again, with the same entry at each index. */
  void reconsider(CallEntry.Reader reader) {
    List<Integer> doubts = new ArrayList<>();
    for (int i = 0; i < entries.length; i++) {
      if (isDoubt(i)) {
        doubts.add(i);
      }
    }
    if (doubts.isEmpty()
        || doubts.stream()
            .noneMatch(
                i ->
                    entries[i].isMismatch()
                        || entries[i].mayMatchWhenReread()
                        || backend.hasRunOtherCode())) {
      done.run();
    } else if (!exchange.hasKeptBody()) {
      giveUp(doubts); // The first deploy came while it waited.
    } else {
      ask(
          doubts.stream()
              .<Submission>map(i -> new Submission.Lookup(exchange.storedId(entries[i].id())))
              .toList(),
          found -> lookedUp(doubts, found, reader));
    }
  }

  /** Whether that reply to the entry's call will stand, whatever {@link #reconsider} finds. */
  boolean isFinal(CallEntry entry, SubmissionReply reply) {
    return !entry.isMismatch()
        && !mayRetryALoggedCall(entry)
        && (reply == null || reply.status() != SubmissionReply.Status.CONFLICT);
  }

  private boolean isDoubt(int index) {
    return !isFinal(entries[index], replies[index]);
  }

  private boolean mayRetryALoggedCall(CallEntry entry) {
    return entry.isRead()
        && entry.id() != null
        && (readWith.wasOnceLogged(entry.call().call())
            || backend.mayHaveLoggedUnrecorded(readWith.workflowOf(entry.call().call())));
  }

  private void lookedUp(
      List<Integer> doubts, List<SubmissionReply> found, CallEntry.Reader reader) {
    if (backend.program() != readWith) {
      giveUp(doubts); // A retry will be read by the new code.
      return;
    }
    List<Integer> taken = new ArrayList<>();
    List<Long> positions = new ArrayList<>();
    for (int i = 0; i < doubts.size(); i++) {
      if (found.get(i) == null) {
        leaveInDoubt(doubts.get(i));
      } else if (found.get(i).status() == SubmissionReply.Status.EXPIRED) {
        expire(doubts.get(i), found.get(i));
      } else if (found.get(i).status() == SubmissionReply.Status.UNDATED
          && entries[doubts.get(i)].isRead()) {
        continue; // A read's ID need not be dated.
      } else if (found.get(i).status() != SubmissionReply.Status.UNKNOWN) {
        taken.add(doubts.get(i));
        positions.add(found.get(i).position());
      }
    }
    if (!backend.hasRunOtherCode()) {
      taken.removeIf(index -> !entries[index].mayMatchWhenReread());
      if (taken.isEmpty()) {
        done.run();
      } else {
        rereadAndResubmit(taken, List.of(readWith.catalogue()), reader);
      }
      return;
    }
    var _ =
        backend
            .cataloguesAt(positions)
            .whenComplete(
                (catalogues, failure) ->
                    exchange.continueLater(
                        failure == null
                            ? () -> rereadAndResubmit(taken, catalogues, reader)
                            : () -> giveUp(taken)));
  }

  /** If there is no memory for that, the other entries keep their replies. */
  private void rereadAndResubmit(
      List<Integer> taken, List<Catalogue> catalogues, CallEntry.Reader reader) {
    exchange.<Runnable>parse(
        () -> {
          try {
            List<Rereading> rereadings = reread(taken, catalogues, reader);
            return () -> resubmit(rereadings);
          } catch (Refusal noMemory) {
            return () -> giveUp(taken);
          }
        },
        Runnable::run);
  }

  private static List<Rereading> reread(
      List<Integer> taken, List<Catalogue> catalogues, CallEntry.Reader reader) {
    List<Rereading> rereadings = new ArrayList<>();
    for (Catalogue catalogue : catalogues) {
      List<Rereading> asSent = reread(taken, catalogue, UnaryOperator.identity(), reader);
      rereadings.addAll(asSent);
      List<Integer> withCollections =
          asSent.stream()
              .filter(each -> catalogue.needsGuesses(each.call().call()))
              .map(Rereading::index)
              .toList();
      rereadings.addAll(withEachGuess(withCollections, catalogue, reader));
    }
    return rereadings;
  }

  /** An entry drops out once a guess repeats a reading, since it then has no further array. */
  private static List<Rereading> withEachGuess(
      List<Integer> indexes, Catalogue catalogue, CallEntry.Reader reader) {
    List<Rereading> rereadings = new ArrayList<>();
    Set<Map.Entry<Integer, ByteBuffer>> seen = new HashSet<>();
    List<Integer> open = indexes;
    for (int i = 0; i < UnorderedArrays.GUESSES; i++) {
      int number = i;
      List<Rereading> guessed = reread(open, catalogue, _ -> UnorderedArrays.guess(number), reader);
      open = new ArrayList<>();
      for (Rereading each : guessed) {
        if (seen.add(Map.entry(each.index(), ByteBuffer.wrap(each.call().call())))) {
          rereadings.add(each);
          open.add(each.index());
        }
      }
    }
    return rereadings;
  }

  private static List<Rereading> reread(
      List<Integer> indexes,
      Catalogue catalogue,
      UnaryOperator<UnorderedArrays> unordered,
      CallEntry.Reader reader) {
    if (indexes.isEmpty()) {
      return List.of();
    }
    List<CallEntry> again = reader.read(catalogue, unordered, Set.copyOf(indexes)::contains);
    return indexes.stream()
        .map(index -> new Rereading(index, again.get(index).callIfTaken()))
        .filter(rereading -> rereading.call() != null)
        .toList();
  }

  private void resubmit(List<Rereading> rereadings) {
    ask(
        rereadings.stream().<Submission>map(Rereading::call).toList(),
        answers -> {
          for (int i = 0; i < rereadings.size(); i++) {
            take(rereadings.get(i), answers.get(i));
          }
          done.run();
        });
  }

  /** The first reply beats no answer, which beats a conflict. */
  private void take(Rereading rereading, SubmissionReply answer) {
    int index = rereading.index();
    boolean isConflict = answer != null && answer.status() == SubmissionReply.Status.CONFLICT;
    if (isConflict && entries[index].isRead()) {
      return; // Another call has the ID, and a read only echoes it.
    }
    if (isDoubt(index) || (answer != null && !isConflict)) {
      entries[index] = CallEntry.of(entries[index].id(), rereading.call());
      replies[index] = answer;
    }
  }

  /** Other code may have run it, so it must not be told that it never ran. */
  private void expire(int index, SubmissionReply expiry) {
    entries[index] =
        CallEntry.of(entries[index].id(), new Submission.Call(entries[index].id(), new byte[0]));
    replies[index] = expiry;
  }

  private void giveUp(List<Integer> doubts) {
    doubts.forEach(this::leaveInDoubt);
    done.run();
  }

  private void leaveInDoubt(int index) {
    entries[index] = CallEntry.refused(entries[index].id(), IN_DOUBT);
    replies[index] = null;
  }

  /** An answer is null if the worker could not tell. */
  private void ask(List<Submission> questions, Consumer<List<SubmissionReply>> next) {
    if (questions.isEmpty()) {
      next.accept(List.of());
      return;
    }
    CallGroup callGroup =
        new CallGroup(
            exchange.client,
            questions,
            null, // Each ID is taken, so nothing runs.
            all -> exchange.continueLater(() -> next.accept(all.replies())));
    try {
      if (!exchange.hand(callGroup, backend)) {
        callGroup.retryRest();
      }
    } catch (Refusal noMemory) {
      callGroup.retryRest();
    }
  }
}
