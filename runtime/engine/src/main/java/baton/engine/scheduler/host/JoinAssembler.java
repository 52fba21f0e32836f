package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.Need;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
  // Which of the used buffers are kept for later requests.
  private static final int MAX_SPARE_COUNT = 512;
  private static final int MAX_SPARE_BYTES = 1 << 10;

  private static final class Parts {
    /** A copy, since a view would keep a whole peer message in memory while an owner is slow. */
    final ByteWriter luggage = new ByteWriter();

    final List<Need> withheld = new ArrayList<>();

    /** Null until it is announced. */
    ActorMessage.Join join;

    /** It is negative while answers are ahead of the announcement. */
    int missingCount;
  }

  private final ActorCodec codec;
  private final Long2ObjectOpenHashMap<Parts> byAge = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Parts> spares = new ArrayDeque<>();

  JoinAssembler(ActorCodec codec) {
    this.codec = codec;
  }

  ActorMessage.Join add(ActorMessage.Announced announced) {
    Parts parts = partsOf(announced.join().age());
    require(parts.join == null, "a request is announced once", announced);
    parts.join = announced.join();
    return count(parts, announced.partCount());
  }

  ActorMessage.Join add(ActorMessage.Forwarded forwarded) {
    Parts parts = partsOf(forwarded.age());
    forwarded.loan().appendTo(parts.luggage);
    return count(parts, -1);
  }

  ActorMessage.Join add(ActorMessage.Withheld withheld) {
    Parts parts = partsOf(withheld.age());
    parts.withheld.add(withheld.need());
    return count(parts, -1);
  }

  private Parts partsOf(long age) {
    Parts parts = byAge.get(age);
    if (parts == null) {
      parts = spares.isEmpty() ? new Parts() : spares.pop();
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
    List<Need> needs = join.needs();
    if (!parts.withheld.isEmpty()) {
      needs = new ArrayList<>(needs);
      needs.addAll(parts.withheld);
    }
    ActorMessage.Join whole =
        new ActorMessage.Join(
            join.age(),
            join.submission(),
            join.fingerprint(),
            join.isRouted(),
            join.moves(),
            codec.packedLuggage(parts.luggage.toByteArray()),
            needs);
    release(byAge.remove(join.age()));
    return whole;
  }

  private void release(Parts parts) {
    if (spares.size() < MAX_SPARE_COUNT && parts.luggage.array().length <= MAX_SPARE_BYTES) {
      parts.luggage.clear();
      parts.withheld.clear();
      parts.join = null;
      spares.push(parts);
    }
  }
}
