package baton.review.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * What the compiler knows of the code that stored objects run.
 *
 * @param unmade the classes of which this version makes no object, and whose methods it left out
 * @param bodies of each lambda, and each anonymous or local class, by the name of its class
 */
public record StoredCode(Set<String> unmade, Map<String, Body> bodies) {
  public static final String RESOURCE = "META-INF/baton/stored-code";

  private static final StoredCode UNKNOWN = new StoredCode(Set.of(), Map.of());

  /**
   * The code of a method, or of a class that has no name of its own and so can be recognised only
   * by its code.
   *
   * @param digest of the instructions, without the names of what the application declares
   * @param uses for each class, field and method that they name, a digest of each name that it has
   *     or had
   */
  public record Body(long digest, List<List<Long>> uses) {
    boolean isSameAs(Body other) {
      return digest == other.digest
          && uses.size() == other.uses.size()
          && IntStream.range(0, uses.size())
              .noneMatch(i -> Collections.disjoint(uses.get(i), other.uses.get(i)));
    }

    void write(ByteWriter out) {
      out.writeLong(digest).writeUnsigned(uses.size());
      for (List<Long> names : uses) {
        out.writeUnsigned(names.size());
        names.forEach(out::writeLong);
      }
    }

    static Body read(ByteReader in) {
      Body body = new Body(in.readLong(), new ArrayList<>());
      for (int left = in.readCount(); left > 0; left--) {
        body.uses.add(IntStream.range(0, in.readCount()).mapToObj(_ -> in.readLong()).toList());
      }
      return body;
    }
  }

  @SuppressWarnings("ReferenceEquality") // A later jar may have nothing to record.
  boolean isKnown() {
    return this != UNKNOWN;
  }

  /** Kotlin calls it {@code make$lambda$0}, and does not mark it as synthetic. */
  public static boolean isLambdaBody(String methodName) {
    return methodName.startsWith("lambda$") || methodName.contains("$lambda");
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeUnsigned(unmade.size());
    unmade.forEach(out::writeString);
    bodies.forEach((name, body) -> body.write(out.writeString(name)));
    return out.toByteArray();
  }

  /** No bytes stand for a jar of 0.2.0, which gives {@link #UNKNOWN}. */
  public static StoredCode fromBytes(byte[] bytes) {
    if (bytes == null || bytes.length == 0) {
      return UNKNOWN;
    }
    StoredCode code = new StoredCode(new TreeSet<>(), new TreeMap<>());
    ByteReader in = new ByteReader(bytes);
    for (int left = in.readCount(); left > 0; left--) {
      code.unmade.add(in.readString());
    }
    while (in.hasMore()) {
      code.bodies.put(in.readString(), Body.read(in));
    }
    return code;
  }
}
