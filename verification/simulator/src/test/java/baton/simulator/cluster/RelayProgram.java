package baton.simulator.cluster;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.Undo;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.program.Program;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Steps written by hand, so that the protocol can be tested without the compiler. A call carries a
 * number through some posts, each of which mixes it into its own and hands the result on.
 *
 * @param paddingBytes added to each stored post, to make snapshots large
 */
record RelayProgram(int release, int paddingBytes) implements Program {
  static final EntityType POST = new EntityType(0, "Post");

  private static final class Post extends Entity {
    final long value;

    Post(String key, long value) {
      super(key, Unregistered.INSTANCE);
      this.value = value;
    }
  }

  static byte[] message(long carried, List<String> keys) {
    ByteWriter out = new ByteWriter().writeLong(carried);
    keys.forEach(out::writeString);
    return out.toByteArray();
  }

  static long mix(long held, long carried, int release, Facts facts) {
    return 31 * held + 17 * carried + release + facts.timeMillis() + facts.seedLow();
  }

  @Override
  public List<EntityType> entityTypes() {
    return List.of(POST);
  }

  @Override
  public Runner newRunner(Host host) {
    return new Steps(host);
  }

  private final class Steps implements Runner, Undo {
    private final Host host;
    private final List<Runnable> journal = new ArrayList<>();

    Steps(Host host) {
      this.host = host;
    }

    @Override
    public Parking newParking() {
      return new Parking() {
        @Override
        public void clear() {}

        @Override
        public boolean isEmpty() {
          return true;
        }
      };
    }

    @Override
    public Outcome start(Parking parking, Facts facts, String requestId, byte[] call) {
      return resume(
          parking,
          facts,
          new ByteWriter().writeString(requestId).writeRaw(call, 0, call.length).toByteArray());
    }

    @Override
    public Outcome resume(Parking parking, Facts facts, byte[] message) {
      ByteReader in = new ByteReader(message);
      String requestId = in.readString();
      host.visiting(requestId, "Post.relay");
      long carried = in.readLong();
      while (in.hasMore()) {
        int start = in.position();
        String key = in.readString();
        Cell cell = host.enter(POST, key);
        if (cell == null) {
          ByteWriter rest =
              new ByteWriter()
                  .writeString(requestId)
                  .writeLong(carried)
                  .writeRaw(message, start, message.length - start);
          return new Outcome.Call(POST, key, rest.toByteArray());
        }
        Entity before = cell.entity;
        journal.add(() -> cell.entity = before);
        carried = mix(before == null ? 0 : ((Post) before).value, carried, release, facts);
        cell.entity = new Post(key, carried);
        host.reenter(null);
      }
      return new Outcome.Committed(Long.toString(carried).getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public Undo undo() {
      return this;
    }

    @Override
    public byte[] encode(Entity entity) {
      return new ByteWriter()
          .writeLong(((Post) entity).value)
          .writeBytes(new byte[paddingBytes])
          .toByteArray();
    }

    @Override
    public Entity decode(EntityType type, String key, byte[] state) {
      return new Post(key, new ByteReader(state).readLong());
    }

    @Override
    public long callCount() {
      return journal.size();
    }

    @Override
    public int savepoint() {
      return journal.size();
    }

    @Override
    public void revert(int fromSavepoint, int toSavepoint) {
      journal.subList(fromSavepoint, toSavepoint).reversed().forEach(Runnable::run);
    }

    @Override
    public void clear() {
      journal.clear();
    }
  }
}
