package baton.lognode;

import baton.server.kafka.status.SpoolRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The untrimmed records of a spool, on this node or a peer, as a {@link SpoolRequest} gets them.
 */
interface SpoolPages {
  interface Visitor {
    void visit(List<Record> page) throws IOException;
  }

  byte[] from(long offset) throws IOException;

  default void visitFrom(long firstOffset, Visitor visitor) throws IOException {
    long offset = firstOffset;
    byte[] page;
    do {
      page = from(offset);
      List<Record> records = new ArrayList<>();
      for (RecordBatch batch : MemoryRecords.readableRecords(ByteBuffer.wrap(page)).batches()) {
        if (!batch.isValid()) {
          throw new Donors.Unreachable("A spool's records were damaged on their way", null);
        }
        batch.forEach(records::add);
        offset = batch.nextOffset();
      }
      visitor.visit(records);
    } while (page.length >= SpoolRequest.PAGE_BYTES);
  }
}
