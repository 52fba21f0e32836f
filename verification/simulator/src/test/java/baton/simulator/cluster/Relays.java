package baton.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.state.StateKey;
import baton.steps.Facts;
import baton.steps.bytes.ByteReader;
import baton.steps.program.Program;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * Calls of the {@link RelayProgram}. Any lost, repeated or reordered step changes later replies.
 */
class Relays implements SimulatedWorkload {
  private final List<List<String>> routes = new ArrayList<>();
  private final List<Submission.Call> calls = new ArrayList<>();
  private final int paddingBytes;

  Relays(long seed, int paddingBytes) {
    this.paddingBytes = paddingBytes;
    SplittableRandom random = new SplittableRandom(~seed);
    int postCount = 1 + random.nextInt(40);
    for (int left = 20 + random.nextInt(150); left > 0; left--) {
      routes.add(
          random.ints(1 + random.nextInt(4), 0, postCount).mapToObj(post -> "p" + post).toList());
      calls.add(
          new Submission.Call(
              "r" + calls.size(), RelayProgram.message(calls.size(), routes.getLast())));
    }
  }

  @Override
  public List<Program> releases() {
    return List.of(new RelayProgram(0, paddingBytes), new RelayProgram(1, paddingBytes));
  }

  @Override
  public List<Submission.Call> calls() {
    return calls;
  }

  @Override
  public Reference newReference() {
    Map<String, Long> posts = new HashMap<>();
    return new Reference() {
      @Override
      public Predicate<SubmissionReply> run(int callIndex, int release, Facts facts) {
        long carried = callIndex;
        for (String key : routes.get(callIndex)) {
          carried = RelayProgram.mix(posts.getOrDefault(key, 0L), carried, release, facts);
          posts.put(key, carried);
        }
        String expected = Long.toString(carried);
        return reply -> new String(reply.body(), StandardCharsets.UTF_8).equals(expected);
      }

      @Override
      public void checkState(Map<StateKey, byte[]> stored) {
        Map<String, Long> found = new HashMap<>();
        stored.forEach(
            (name, bytes) -> {
              if (!name.isRequest()) {
                found.put(name.key(), new ByteReader(bytes).readLong());
              }
            });
        assertThat(found).isEqualTo(posts);
      }
    };
  }
}
