package baton.engine.scheduler.host;

import baton.engine.batch.SubmissionReply;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.UncommittedBytes;
import baton.engine.scheduler.wire.ActorMessage;

/** The large replies that origins may still hold. A host makes no more while there are too many. */
final class ReplyRoom {
  /**
   * A batch takes only a part of the room for large replies, so that the next runs while it
   * commits. The gain is in journal page 286.
   */
  private static final int BATCHES_IN_THE_ROOM = 4;

  private final UncommittedBytes replies = new UncommittedBytes();
  private final long maxBytes;
  private final long minCountedBytes;

  ReplyRoom(ActorContext context) {
    maxBytes = Math.min(context.roomBytes(), context.budgets().maxUnsettledReplyBytes());
    minCountedBytes =
        Math.min(ActorContext.MIN_COUNTED_MESSAGE_BYTES, context.tuning().largeBytes());
  }

  /** The reply may be null. */
  void add(HostBatch batch, SubmissionReply reply) {
    if (reply != null && reply.body().length >= minCountedBytes) {
      replies.add(batch.batch.firstPosition(), reply.body().length);
      batch.replyBytes += reply.body().length;
    }
  }

  void committed(ActorMessage.Committed committed) {
    replies.committed(committed);
  }

  boolean hasRoom() {
    return replies.total() <= maxBytes;
  }

  boolean hasRoomIn(HostBatch batch) {
    return batch.replyBytes <= maxBytes / BATCHES_IN_THE_ROOM && hasRoom();
  }
}
