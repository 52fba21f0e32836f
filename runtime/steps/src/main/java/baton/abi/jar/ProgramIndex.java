package baton.abi.jar;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The table of contents of a compiled jar.
 *
 * @param classes the binary names of the application's classes, lambdas included
 * @param entities those of the concrete entity classes, each at the index of its type number
 * @param workflows class, dot, method and descriptor, each at its index for {@code Steps.invoke}
 * @param places source lines: of frames by their sites, and of tail calls by negative numbers
 * @param usesFibers whether a remote call may lie beneath a frame that cannot be split
 */
public record ProgramIndex(
    List<String> classes,
    List<String> entities,
    List<String> workflows,
    Map<Integer, StackTraceElement> places,
    boolean usesFibers) {
  public static final String RESOURCE = "META-INF/baton/index";

  /** Goes up whenever old jars would no longer fit the runtime. */
  private static final int FORMAT = 2;

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeUnsigned(FORMAT);
    for (List<String> names : List.of(classes, entities, workflows)) {
      out.writeUnsigned(names.size());
      names.forEach(out::writeString);
    }
    out.writeUnsigned(places.size());
    places.forEach((key, place) -> writePlace(out.writeSigned(key), place));
    return out.writeBoolean(usesFibers).toByteArray();
  }

  public static ProgramIndex fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.readUnsigned() != FORMAT) {
      throw new IllegalArgumentException("The jar was compiled by another version of Baton.");
    }
    return new ProgramIndex(names(in), names(in), names(in), places(in), in.readBoolean());
  }

  private static List<String> names(ByteReader in) {
    List<String> names = new ArrayList<>();
    for (long left = in.readUnsigned(); left > 0; left--) {
      names.add(in.readString());
    }
    return names;
  }

  private static Map<Integer, StackTraceElement> places(ByteReader in) {
    Map<Integer, StackTraceElement> places = new TreeMap<>();
    for (long left = in.readUnsigned(); left > 0; left--) {
      places.put((int) in.readSigned(), readPlace(in));
    }
    return places;
  }

  public static void writePlace(ByteWriter out, StackTraceElement place) {
    out.writeString(place.getClassName()).writeString(place.getMethodName());
    out.writeString(String.valueOf(place.getFileName())).writeSigned(place.getLineNumber());
  }

  public static StackTraceElement readPlace(ByteReader in) {
    return new StackTraceElement(
        in.readString(), in.readString(), in.readString(), (int) in.readSigned());
  }
}
