package baton.abi.run;

import baton.abi.codec.CodecTable;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One version's code, run outside any request. */
public interface Sandbox {
  CodecTable codecs();

  /**
   * Decodes an entity, and gives the collections in its remaining fields. Each has a name for its
   * place in the stored form, which is the same in every version.
   */
  default Map<String, Object> collectionsIn(String typeName, String key, byte[] state) {
    return collectionsIn(typeName, key, state, (_, _) -> {});
  }

  /** Likewise. If the entity is migrated, the viewer first sees each collection as it is stored. */
  Map<String, Object> collectionsIn(
      String typeName, String key, byte[] state, BiConsumer<String, Object> viewer);

  /** The same, but it gives the comparators and the objects of the application's classes. */
  default Map<String, Object> valuesIn(String typeName, String key, byte[] state) {
    return valuesIn(typeName, key, state, _ -> {});
  }

  /** Likewise. The viewer sees each object with an identity that is stored, and not made anew. */
  Map<String, Object> valuesIn(String typeName, String key, byte[] state, Consumer<Object> viewer);

  /** Decodes an entity, and gives the size that counts against its limit. */
  long sizeOf(String typeName, String key, byte[] state);

  /** Decodes an entity, and gives its result if it is a run that has one. */
  Optional<Object> resultOf(String typeName, String key, byte[] state);

  /**
   * Runs the test within the limits of one request. The result is empty if it throws, uses an
   * entity or the request, or is slow when slow tests of this entity have had the time of ten.
   */
  Optional<Boolean> attempt(BooleanSupplier test);
}
