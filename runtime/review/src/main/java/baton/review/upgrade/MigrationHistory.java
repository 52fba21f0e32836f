package baton.review.upgrade;

import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Every migration of stored objects that a cluster has been given. One runs only as its class
 * reaches its number, so another body under that number would never run, and is refused.
 */
public final class MigrationHistory {
  /** A deploy adds this to the jar that it logs. */
  public static final String RESOURCE = "META-INF/baton/migration-history";

  private record Deployed(String className, int number, long digest) {}

  private final Version present;
  private final Version next;
  private final ClassMapping mapping;

  /** Under the next version's names. */
  private final Set<Deployed> deployed = new LinkedHashSet<>();

  /** {@code handedOn} is the present jar's {@link #RESOURCE}, or null if it has none. */
  public MigrationHistory(byte[] handedOn, Version present, Version next) {
    this.present = present;
    this.next = next;
    mapping = new ClassMapping(present.codecs(), next.codecs());
    for (ByteReader in = new ByteReader(handedOn == null ? new byte[0] : handedOn);
        in.hasMore(); ) {
      add(in.readString(), in.readBelow(Integer.MAX_VALUE), in.readLong());
    }
    present.migrations().forEach(each -> add(each.className(), each.number(), each.digest()));
  }

  private void add(String presentName, int number, long digest) {
    deployed.add(new Deployed(mapping.successorName(presentName), number, digest));
  }

  /** For the next version. */
  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    deployed.forEach(
        each -> out.writeString(each.className).writeUnsigned(each.number).writeLong(each.digest));
    return out.toByteArray();
  }

  public List<String> obstacles(BitSet storedKinds) {
    SubtypeIndex stored =
        new SubtypeIndex(new StoredTypes(present.codecs(), storedKinds).classesOfValues());
    List<String> obstacles = new ArrayList<>();
    for (Class<?> type : present.codecs().classes()) {
      if (!stored.of(type).isEmpty() && mapping.successor(type) instanceof Class<?> successor) {
        int version = StoredClasses.versionOf(type);
        next.migrations().stream()
            .filter(each -> each.className().equals(successor.getName()))
            .filter(each -> each.number() <= version && !isKnown(each, type, successor))
            .forEach(each -> obstacles.add(describe(each, successor, version)));
      }
    }
    return obstacles;
  }

  private boolean isKnown(DeclaredMigration migration, Class<?> type, Class<?> successor) {
    return deployed.contains(
            new Deployed(migration.className(), migration.number(), migration.digest()))
        || present.migrations().stream()
            .anyMatch(
                each ->
                    each.className().equals(type.getName())
                        && each.number() == migration.number()
                        && each.heading().equals(migration.heading())
                        && mustBeAdapted(each, type, successor)
                        && migration.doesTheSameAs(each));
  }

  /**
   * One that is left in place no longer compiles once a field that it uses has changed. Nor does a
   * constructor once a later migration has changed what it must pass on.
   */
  private static boolean mustBeAdapted(DeclaredMigration was, Class<?> type, Class<?> successor) {
    List<String> remaining =
        StoredClasses.fieldsOf(successor).values().stream().map(MigrationHistory::textOf).toList();
    return StoredClasses.fieldsOf(type).values().stream()
            .anyMatch(
                field ->
                    was.fields().contains(field.getName()) && !remaining.contains(textOf(field)))
        || (was.isConstructor()
            && StoredClasses.versionOf(successor) > StoredClasses.versionOf(type));
  }

  private static String textOf(Field field) {
    return field.getType().getName() + " " + field.getName();
  }

  private static String describe(DeclaredMigration migration, Class<?> successor, int version) {
    return "The @Migration(%d) of %s is not the one that was deployed under that number, and the stored objects are at version %d, so it would never run. If it has done its work, delete it, and have @Migration(%3$d) on the class. Only if its work is still to be done, give it the number %4$d, which runs it on them as they are now, even if it has run before."
        .formatted(migration.number(), DeployChanges.nameFor(successor), version, version + 1);
  }
}
