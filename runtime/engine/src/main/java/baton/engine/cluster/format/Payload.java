package baton.engine.cluster.format;

/** How a record of the log holds some bytes: by a reference to another record, or in itself. */
public sealed interface Payload permits BlobRef, Payload.InlinePayload {
  /**
   * Bytes that are few enough to go inside the record, which saves the wait for a separate append.
   */
  @Tag(0xBD52)
  record InlinePayload(byte[] bytes) implements Payload {}
}
