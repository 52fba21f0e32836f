package baton.engine.cluster.format;

import baton.steps.bytes.Tag;

/** How a record of the log holds some bytes: by a reference to another record, or in itself. */
public sealed interface Payload permits BlobRef, Payload.InlinePayload {
  /**
   * Bytes that are few enough to go inside the record, which saves the wait for a separate append.
   */
  @Tag(2)
  record InlinePayload(@Tag(1) byte[] bytes) implements Payload {}
}
