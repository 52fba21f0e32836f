package baton.cli.consume;

import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * An offset in one history of a partition. Kafka gives an offset to another record after it has
 * lost the partition's end, and only the leader epoch shows that.
 *
 * @param epoch of the record before the offset, or of a later one of its history. Null if unknown
 */
record Place(long offset, Integer epoch) {
  static Place at(long offset) {
    return new Place(offset, null);
  }

  static Place of(OffsetAndMetadata position) {
    return new Place(position.offset(), position.leaderEpoch().orElse(null));
  }

  /** Kafka checks such a position against the partition's history before it fetches from there. */
  OffsetAndMetadata toPosition() {
    return new OffsetAndMetadata(offset, Optional.ofNullable(epoch), "");
  }

  boolean mayBe(Place other) {
    return offset == other.offset
        && (epoch == null || other.epoch == null || epoch.equals(other.epoch));
  }
}
