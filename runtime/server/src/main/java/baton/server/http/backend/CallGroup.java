package baton.server.http.backend;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.steps.calls.Catalogue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The submissions of one HTTP request, and a place for the answer to each. Any thread may answer.
 * The first answer to a submission is kept, and later ones are ignored.
 */
public final class CallGroup {
  private static final Object RETRY = new Object();

  private final long client;
  private final List<Submission> submissions;
  private final Catalogue readWith;
  private final AtomicReferenceArray<Object> answers;
  private final AtomicInteger unanswered;
  private volatile boolean isAbandoned;
  private volatile boolean isRefused;
  private long waitedMillis;

  /** Null once it has run, since it leads to the response, and the worker may hold this longer. */
  private Consumer<CallGroup> onComplete;

  private final AtomicReference<Runnable> onNextPart = new AtomicReference<>();

  /** {@code onComplete} runs once, on the thread that gives the last answer. */
  public CallGroup(
      long client,
      List<Submission> submissions,
      Catalogue readWith,
      Consumer<CallGroup> onComplete) {
    if (submissions.isEmpty()) {
      throw new IllegalArgumentException("an empty call group would never complete");
    }
    this.client = client;
    this.readWith = readWith;
    this.submissions = submissions;
    this.onComplete = onComplete;
    answers = new AtomicReferenceArray<>(submissions.size());
    unanswered = new AtomicInteger(submissions.size());
  }

  /** The number of the connection that it came on. */
  public long client() {
    return client;
  }

  /** Never empty. */
  public List<Submission> submissions() {
    return submissions;
  }

  /** What made the calls from a client's JSON, or null if any code may be given them. */
  public Catalogue readWith() {
    return readWith;
  }

  /** How long ago its client first sent it. */
  public long waitedMillis() {
    return waitedMillis;
  }

  /** Call it before the worker has the group. */
  public void setWaitedMillis(long millis) {
    waitedMillis = millis;
  }

  public void answer(int index, SubmissionReply reply) {
    filled(fill(index, reply));
  }

  /** Answers some at once. A null reply stands for {@link #retry}. */
  public void answer(int[] indexes, SubmissionReply[] replies) {
    int count = 0;
    for (int i = 0; i < indexes.length; i++) {
      count += fill(indexes[i], replies[i] == null ? RETRY : replies[i]);
    }
    filled(count);
  }

  /** Tells the client that the submission may or may not run, and should be sent again. */
  public void retry(int index) {
    filled(fill(index, RETRY));
  }

  public void retryRest() {
    int count = 0;
    for (int i = 0; i < answers.length(); i++) {
      count += fill(i, RETRY);
    }
    filled(count);
  }

  /** The worker has taken none of it after all. */
  public void refuse() {
    isRefused = true;
    retryRest();
  }

  public boolean isRefused() {
    return isRefused;
  }

  /**
   * Runs that once, when fewer than that many are unanswered: now, or on the thread that gives the
   * answers. The last answers need not run it.
   */
  public void onNextPart(int unansweredCount, Runnable listener) {
    onNextPart.set(listener);
    if (unanswered.get() != unansweredCount && onNextPart.compareAndSet(listener, null)) {
      listener.run();
    }
  }

  public int unansweredCount() {
    return unanswered.get();
  }

  /** Whether it has a reply, or must be retried. */
  public boolean isAnswered(int index) {
    return answers.get(index) != null;
  }

  /** Its request has had a response, or its client has closed the connection. */
  public void abandon() {
    isAbandoned = true;
    onNextPart.set(null);
  }

  /** Whether an answer could still reach the client. */
  public boolean isAwaited() {
    return !isAbandoned;
  }

  /** Null if the client must retry. */
  public SubmissionReply reply(int index) {
    return answers.get(index) instanceof SubmissionReply reply ? reply : null;
  }

  /** All of them, with the same nulls. */
  public List<SubmissionReply> replies() {
    return IntStream.range(0, answers.length()).mapToObj(this::reply).toList();
  }

  /** Those of the replies that there are. Other groups may have the same arrays. */
  public List<byte[]> replyBodies() {
    List<byte[]> bodies = new ArrayList<>(answers.length());
    for (int i = 0; i < answers.length(); i++) {
      if (answers.get(i) instanceof SubmissionReply reply) {
        bodies.add(reply.body());
      }
    }
    return bodies;
  }

  /** Returns how many places that filled. */
  private int fill(int index, Object answer) {
    return answers.compareAndSet(index, null, answer) ? 1 : 0;
  }

  private void filled(int count) {
    if (count == 0) {
      return;
    }
    boolean isComplete = unanswered.addAndGet(-count) == 0;
    Runnable partListener = onNextPart.getAndSet(null);
    if (isComplete) {
      Consumer<CallGroup> once = onComplete;
      onComplete = null;
      once.accept(this);
    } else if (partListener != null) {
      partListener.run();
    }
  }
}
