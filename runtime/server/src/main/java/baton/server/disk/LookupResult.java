package baton.server.disk;

/**
 * What a record holds for a key that was looked up.
 *
 * @param value null for a deletion
 * @param liveBytes as {@link StoreEntry#liveBytes} gave it
 * @param isInBlock whether other keys may share its slot
 */
@SuppressWarnings("ArrayRecordComponent")
record LookupResult(long address, byte[] value, int liveBytes, boolean isInBlock) {
  static LookupResult of(StoreEntry entry) {
    return new LookupResult(
        entry.address(), entry.change().value(), entry.liveBytes(), entry.isInBlock());
  }
}
