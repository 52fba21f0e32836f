package baton.engine.replay;

import baton.engine.batch.BatchPart;
import baton.engine.batch.ReplayInput;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.Log;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the parts of logged batches, a few at a time, since all may not fit. */
public final class InputReader {
  private static final int READS_IN_A_BUDGET = 4;

  /** A guess for a batch that does not say what it took. A wrong one costs only time. */
  private static final int OBJECT_BYTES_FOR_AN_INPUT_BYTE = 16;

  private InputReader() {}

  /**
   * Blocks. It keeps the earliest calls from the first position on that fit the budget. The
   * observer sees each part whole.
   */
  public static ReplayInput read(
      Log log,
      List<Payload> parts,
      long firstPosition,
      long endPosition,
      long budgetBytes,
      Consumer<BatchPart> observer) {
    ReplayInput input = new ReplayInput(firstPosition, endPosition, budgetBytes);
    List<Payload> some = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < parts.size(); i++) {
      some.add(parts.get(i));
      bytes += bytesInTheLog(parts.get(i));
      if (bytes >= budgetBytes / READS_IN_A_BUDGET || i + 1 == parts.size()) {
        Blobs.readPayloads(log, some).stream()
            .map(BatchPart::decode)
            .forEach(observer.andThen(input::add));
        some.clear();
        bytes = 0;
      }
    }
    return input;
  }

  /** About what a replay must hold for that batch. */
  static long memoryBytesOf(LoggedBatch logged) {
    long inputBytes = 0;
    for (Payload part : logged.parts()) {
      inputBytes +=
          part instanceof Payload.InlinePayload(byte[] bytes) ? bytes.length : bytesInTheLog(part);
    }
    return Math.max(logged.memoryBytes(), memoryBytesFor(inputBytes));
  }

  /** Likewise for a batch whose input is that large when it is not compressed. */
  public static long memoryBytesFor(long plainBytes) {
    return OBJECT_BYTES_FOR_AN_INPUT_BYTE * plainBytes;
  }

  public static long bytesInTheLog(Payload part) {
    return part instanceof BlobRef blobRef ? blobRef.length() : 0;
  }
}
