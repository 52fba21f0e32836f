package baton.review.upgrade;

import baton.abi.run.Sandbox;
import baton.review.upgrade.CodeGraph.Ref;
import baton.steps.Limits;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * The new fields that have initial values. Each stored object gets its own copy as it is decoded,
 * so an entity with very many of them could fill a heap.
 */
public record LargeInitialValues(List<Added> fields) {
  /** A deploy adds this to the jar that it logs. */
  public static final String RESOURCE = "META-INF/baton/large-initial-values";

  /** Any entity that is stored during the review could grow too much by a field over this size. */
  private static final int MOST_UNSEARCHED_BYTES = 256;

  /** A field, as a flag names it, with its class in the old version and the size of its value. */
  public record Added(String name, String className, long bytes) {}

  /**
   * All of these fields or none. A busy cluster may outrun a search, so small ones need it only if
   * an entity is so large that it would pass its limit with an object in each of its bytes.
   */
  public LargeInitialValues thatNeedASearch(Limits limits, LongPredicate hasFormOver) {
    long bytes = fields.stream().mapToLong(Added::bytes).sum();
    boolean needsOne =
        fields.stream().anyMatch(field -> field.bytes > MOST_UNSEARCHED_BYTES)
            || (bytes > 0 && hasFormOver.test(limits.valueBytes() / (1 + bytes)));
    return needsOne ? this : new LargeInitialValues(List.of());
  }

  /** A {@link SearchPlan} that has one of these has every entity checked. */
  List<Ref> searchedClasses() {
    return fields.stream().map(field -> new Ref(CodeGraph.Kind.CODE, field.className)).toList();
  }

  /**
   * The obstacle, as a sentence, if there is one. Ask before the next version decodes the state.
   */
  public Optional<String> obstacleIn(
      Sandbox old, int limit, String typeName, String key, byte[] state) {
    if (fields.isEmpty()) {
      return Optional.empty();
    }
    Collection<Object> values = old.valuesIn(typeName, key, state).values();
    // An entity is past the limit already if that has been lowered.
    long room = state.length > limit ? limit : limit - state.length;
    long bytes = 0;
    for (Added field : fields) {
      Class<?> type = old.codecs().classNamed(field.className);
      bytes += field.bytes * values.stream().filter(value -> value.getClass() == type).count();
      if (bytes > room) {
        return Optional.of(
            "%s is new, and its initial value would add %d bytes to %s/%s. Give it no initialiser, and have the code fill it where it finds it null."
                .formatted(field.name, bytes, typeName, key));
      }
    }
    return Optional.empty();
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    fields.forEach(
        field ->
            out.writeString(field.name).writeString(field.className).writeUnsigned(field.bytes));
    return out.toByteArray();
  }

  /** Null stands for a jar that no deploy has added to. */
  public static LargeInitialValues fromBytes(byte[] bytes) {
    List<Added> fields = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes == null ? new byte[0] : bytes); in.hasMore(); ) {
      fields.add(new Added(in.readString(), in.readString(), in.readUnsigned()));
    }
    return new LargeInitialValues(fields);
  }
}
