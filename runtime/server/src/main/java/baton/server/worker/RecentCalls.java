package baton.server.worker;

import baton.engine.batch.Submission;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** A random sample of the latest calls, which a rehearsal takes for models. For any thread. */
final class RecentCalls {
  private static final int COUNT = 256;
  private static final int MAX_BYTES = 2 << 10;

  private final AtomicReferenceArray<byte[]> calls = new AtomicReferenceArray<>(COUNT);

  void offer(Submission submission) {
    if (submission instanceof Submission.Call call && call.call().length <= MAX_BYTES) {
      calls.lazySet(ThreadLocalRandom.current().nextInt(COUNT), call.call());
    }
  }

  void clear() {
    IntStream.range(0, COUNT).forEach(slot -> calls.set(slot, null));
  }

  List<byte[]> all() {
    return IntStream.range(0, COUNT).mapToObj(calls::get).filter(Objects::nonNull).toList();
  }
}
