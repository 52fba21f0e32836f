package baton.engine.cluster.format;

/** How a record of the log holds some bytes: by a receipt for another record, or in itself. */
public sealed interface Filing permits Receipt, Filing.Enclosure {
  /** Spares a few bytes the wait for an append of their own. */
  record Enclosure(byte[] bytes) implements Filing {}
}
