package baton.steps.calls;

import baton.abi.jar.JarLoader;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Map;
import java.util.Optional;

/**
 * The simple name that each effect's class had in the last version that 0.2.0 compiled. That code
 * stored no name with what it sent, so each deploy hands these on in the jar that it logs.
 */
public final class OldEffectNames {
  public static final String RESOURCE = "META-INF/baton/old-effect-names";

  private OldEffectNames() {}

  /** Empty if no such version had the class, or this is one. */
  public static Optional<String> of(Class<?> type) {
    if (type.getClassLoader() instanceof JarLoader jar
        && jar.entry(RESOURCE) instanceof byte[] bytes) {
      for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
        String className = in.readString();
        String oldName = in.readString();
        if (className.equals(type.getName())) {
          return Optional.of(oldName);
        }
      }
    }
    return Optional.empty();
  }

  /** The keys are the names that the classes have now. */
  public static byte[] toBytes(Map<String, String> oldNames) {
    ByteWriter out = new ByteWriter();
    oldNames.forEach((className, oldName) -> out.writeString(className).writeString(oldName));
    return out.toByteArray();
  }
}
