package baton.review.upgrade;

import baton.abi.codec.CodecTable;
import baton.abi.codec.TypeDictionary;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * What earlier versions have left in the state, beyond what the present code declares and what the
 * {@link TypeDictionary} lists. Each deploy hands it on, under the next version's names, so that a
 * review need load no jar but the two that it compares.
 *
 * @param versionCount how many of the versions before this jar it covers. Any before those were
 *     deployed by 0.3.1 or earlier, and are still compared one by one.
 * @param irregularFields those, named like {@code shop.Cart.fee}, in which a stored object may lack
 *     the one value that the code gives them: a literal, or an enclosing object
 * @param changedConstants the statics whose records have changed since they were stored as copies
 */
public record StoredSchema(
    int versionCount,
    Set<String> irregularFields,
    Set<String> changedConstants,
    Set<IndexEntries> indexEntries) {
  /** A deploy adds this to the jar that it logs. */
  public static final String RESOURCE = "META-INF/baton/schema";

  /** A {@link DeclaredType} without its classes. */
  record TypeName(String name, List<TypeName> arguments) {
    static TypeName of(DeclaredType type) {
      return new TypeName(
          type.raw().getName(), type.arguments().stream().map(TypeName::of).toList());
    }

    DeclaredType in(CodecTable version) {
      return new DeclaredType(
          version.classNamed(name),
          arguments.stream().map(each -> each.in(version)).toList(),
          null);
    }

    private void write(ByteWriter out) {
      writeAll(out.writeString(name), arguments);
    }

    private static TypeName read(ByteReader in) {
      return new TypeName(in.readString(), readAll(in, TypeName::read));
    }
  }

  /**
   * An index may have entries of that type.
   *
   * @param others the types as which the same version read other entries of the index
   */
  record IndexEntries(String index, TypeName type, boolean isRecord, List<TypeName> others) {
    private static IndexEntries read(ByteReader in) {
      return new IndexEntries(
          in.readString(), TypeName.read(in), in.readBoolean(), readAll(in, TypeName::read));
    }
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeUnsigned(versionCount);
    CodeGraph.writeNames(out, new TreeSet<>(irregularFields));
    CodeGraph.writeNames(out, new TreeSet<>(changedConstants));
    out.writeUnsigned(indexEntries.size());
    for (IndexEntries each : indexEntries) {
      each.type.write(out.writeString(each.index));
      writeAll(out.writeBoolean(each.isRecord), each.others);
    }
    return out.toByteArray();
  }

  /** Null stands for a jar that no deploy of 0.4.0 or later has added to. */
  public static StoredSchema fromBytes(byte[] bytes) {
    if (bytes == null) {
      return new StoredSchema(0, Set.of(), Set.of(), Set.of());
    }
    ByteReader in = new ByteReader(bytes);
    return new StoredSchema(
        in.readBelow(Integer.MAX_VALUE),
        CodeGraph.readNames(in),
        CodeGraph.readNames(in),
        new LinkedHashSet<>(readAll(in, IndexEntries::read)));
  }

  private static void writeAll(ByteWriter out, List<TypeName> types) {
    out.writeUnsigned(types.size());
    types.forEach(type -> type.write(out));
  }

  private static <T> List<T> readAll(ByteReader in, Function<ByteReader, T> reader) {
    List<T> all = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      all.add(reader.apply(in));
    }
    return all;
  }
}
