package baton.server.kafka;

/**
 * What a producer carries, and so how it is set up.
 *
 * @param lateMillis after which an append counts as slow
 * @param requestMillis how long a frozen broker holds an append up
 */
record ProducerProfile(
    int lateMillis,
    int requestMillis,
    int deliveryMillis,
    int lingerMillis,
    int batchBytes,
    String compression) {
  /**
   * Batches and manifests, which replies wait for. One request is in flight at a time, so its size
   * bounds what a worker can append in a second.
   */
  static final ProducerProfile URGENT = new ProducerProfile(250, 500, 2_000, 0, 512 << 10, "lz4");

  /**
   * Snapshots, which come compressed. Each request costs syncs on three brokers, so the records of
   * one append should go in few.
   */
  static final ProducerProfile BULK = new ProducerProfile(750, 1_500, 4_000, 2, 512 << 10, "none");

  /** Or else the first record of an append leaves alone, and the others wait for its answer. */
  ProducerProfile lingering() {
    return new ProducerProfile(
        lateMillis, requestMillis, deliveryMillis, BULK.lingerMillis, batchBytes, compression);
  }

  /** For a log that is so slow that sending a record again would only make it slower. */
  ProducerProfile patient() {
    return new ProducerProfile(lateMillis, 5_000, 5_100, lingerMillis, batchBytes, compression);
  }
}
