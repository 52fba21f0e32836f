package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.Need;
import baton.steps.bytes.ByteSlice;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Puts a predicted request together from its parts: the call from its origin, and an answer from
 * the owner of each cold key. They come in any order. No owner waits for an object before it
 * answers, so every request is completed, and the origins' windows bound how many are here. The
 * gain is in journal page 471.
 *
 * <p>Each method returns the request if that part was its last, and otherwise null.
 */
final class JoinAssembler {
  private static final byte[] NO_LUGGAGE = {};

  /** Room for a few more small objects, so that most luggage needs one array. */
  private static final int SPARE_BYTES = 160;

  /** The table shrinks no further than this, or it would be rebuilt in every delivery. */
  private static final int USUAL_COUNT = 1_024;

  /** They are not reused, since a new one costs less than one that has left the cache. */
  private static final class Parts {
    /** A copy, since a view would keep a whole peer message in memory while an owner is slow. */
    byte[] luggage = NO_LUGGAGE;

    int luggageBytes;

    /** Null if there are none. */
    List<Need> withheld;

    /** Null until it is announced. */
    ActorMessage.Join join;

    /** It is negative while answers are ahead of the announcement. */
    int missingCount;
  }

  private final ActorCodec codec;
  private final Long2ObjectOpenHashMap<Parts> byAge = new Long2ObjectOpenHashMap<>(USUAL_COUNT);

  JoinAssembler(ActorCodec codec) {
    this.codec = codec;
  }

  ActorMessage.Join add(ActorMessage.Announced announced) {
    Parts parts = partsOf(announced.join().age());
    require(parts.join == null, "a request is announced once", announced);
    parts.join = announced.join();
    return count(parts, announced.partCount());
  }

  /** A prediction has few keys, so the luggage is copied only a few times at worst. */
  ActorMessage.Join add(ActorMessage.Forwarded forwarded) {
    Parts parts = partsOf(forwarded.age());
    ByteSlice loan = forwarded.loan();
    int end = parts.luggageBytes;
    parts.luggageBytes += loan.length();
    if (parts.luggageBytes > parts.luggage.length) {
      parts.luggage = Arrays.copyOf(parts.luggage, parts.luggageBytes + SPARE_BYTES);
    }
    System.arraycopy(loan.array(), loan.offset(), parts.luggage, end, loan.length());
    return count(parts, -1);
  }

  ActorMessage.Join add(ActorMessage.Withheld withheld) {
    Parts parts = partsOf(withheld.age());
    parts.withheld = parts.withheld == null ? new ArrayList<>() : parts.withheld;
    parts.withheld.add(withheld.need());
    return count(parts, -1);
  }

  private Parts partsOf(long age) {
    Parts parts = byAge.get(age);
    if (parts == null) {
      parts = new Parts();
      byAge.put(age, parts);
    }
    return parts;
  }

  private ActorMessage.Join count(Parts parts, int change) {
    parts.missingCount += change;
    if (parts.join == null || parts.missingCount > 0) {
      return null;
    }
    require(parts.missingCount == 0, "each owner answers once", parts.join);
    ActorMessage.Join join = parts.join;
    byAge.remove(join.age());
    List<Need> needs = join.needs();
    if (parts.withheld != null) {
      needs = new ArrayList<>(needs);
      needs.addAll(parts.withheld);
    }
    return new ActorMessage.Join(
        join.age(),
        join.submission(),
        join.fingerprint(),
        join.isRouted(),
        join.moves(),
        codec.packedLuggage(parts.luggage, parts.luggageBytes),
        needs);
  }
}
