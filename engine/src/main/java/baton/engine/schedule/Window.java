package baton.engine.schedule;

import baton.engine.batch.Batch;
import baton.engine.batch.Piece;
import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import baton.steps.Facts;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * The part of a batch that one prefix runs. Its transactions are numbered from zero.
 *
 * @param pieces all that this worker holds of the batch
 * @param batchReplies by position within the batch, for those of the pieces
 */
record Window(
    Batch batch,
    List<Piece> pieces,
    ByTransaction<Reply> batchReplies,
    long firstPosition,
    int count) {

  long endPosition() {
    return firstPosition + count;
  }

  boolean endsBatch() {
    return endPosition() == batch.endPosition();
  }

  Window startingAt(long position, int mostTransactions) {
    int newCount = (int) Math.min(mostTransactions, batch.endPosition() - position);
    return new Window(batch, pieces, batchReplies, position, newCount);
  }

  Facts factsOf(int transaction) {
    return batch.factsAt(firstPosition + transaction);
  }

  boolean isCondemned(int transaction) {
    return !batch.condemned().isEmpty() && batch.condemned().contains(firstPosition + transaction);
  }

  Reply replyOf(int transaction, Reply.Status status, byte[] body) {
    Facts facts = factsOf(transaction);
    return new Reply(status, facts.position(), facts.timeMillis(), body);
  }

  void setReply(int transaction, Reply reply) {
    batchReplies.put((int) (firstPosition - batch.firstPosition()) + transaction, reply);
  }

  void forEachOwnSubmission(ObjIntConsumer<Submission> action) {
    for (Piece piece : pieces) {
      long end = Math.min(endPosition(), piece.firstPosition() + piece.submissions().size());
      for (long at = Math.max(firstPosition, piece.firstPosition()); at < end; at++) {
        Submission submission = piece.submissions().get((int) (at - piece.firstPosition()));
        action.accept(submission, (int) (at - firstPosition));
      }
    }
  }
}
