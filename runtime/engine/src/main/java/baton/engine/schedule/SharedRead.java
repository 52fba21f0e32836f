package baton.engine.schedule;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.Submission;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Identical reads that one worker brings to one batch. They would all give the same result, so they
 * run once.
 */
final class SharedRead implements ClientRequest {
  private final List<ClientRequest> requests = new ArrayList<>(2);

  /** Equal for reads that may share a run. */
  static Object keyOf(ClientRequest read) {
    return ByteBuffer.wrap(((Submission.Call) read.submission()).call());
  }

  /** Visits the requests of clients that this one stands for, which is mostly only itself. */
  static void forEachIn(ClientRequest request, Consumer<ClientRequest> action) {
    if (request instanceof SharedRead shared) {
      shared.requests.forEach(action);
    } else {
      action.accept(request);
    }
  }

  void add(ClientRequest read) {
    requests.add(read);
  }

  @Override
  public Submission submission() {
    return requests.getFirst().submission();
  }
}
