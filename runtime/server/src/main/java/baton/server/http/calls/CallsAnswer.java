package baton.server.http.calls;

import baton.engine.batch.SubmissionReply;
import baton.server.http.backend.CallGroup;
import baton.server.http.exchange.Response;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ObjIntConsumer;

/** How the entries of one request are answered. It belongs to the connection's thread. */
interface CallsAnswer {
  /** All that has not gone ahead. There is a place for a reply beside each entry. */
  Response response(SubmissionReply[] replies);

  /**
   * May send replies ahead of the response, as the group gets them. Call it before the worker has
   * the group, which holds the calls of the entries in their order.
   *
   * @param isFinal whether a reply, which is null for a retry, can no longer be corrected
   * @param onSent hears each reply that has gone ahead, with its index in the group
   */
  default void sendAhead(
      CallGroup calls,
      BiPredicate<CallEntry, SubmissionReply> isFinal,
      ObjIntConsumer<SubmissionReply> onSent) {}

  /** The bodies of the group's replies that have not gone ahead. */
  default List<byte[]> unsentBodies(CallGroup answered) {
    return answered.replyBodies();
  }
}
