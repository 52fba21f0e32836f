package baton.abi.codec;

import baton.abi.codec.TypeDescription.Member;
import baton.abi.codec.TypeDictionary.InitialValue;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Reads a layout that a migration replaces. It makes a blank object of the present class, and
 * leaves the old fields with the reader as an {@link OldObject}.
 */
final class ReplacedCodec extends ClassCodec {
  private final TypeDictionary.Entry entry;

  /** The present fields that go on from an old one, by that one's name. */
  final Map<String, Field> kept = new HashMap<>();

  /** The present fields, by the names that their initial values would have. */
  private final Map<String, Field> added = new HashMap<>();

  /** The names of the old fields that are kept, or are parameters. */
  private final Set<String> wanted = new HashSet<>();

  /** These two are null once the migration has ended. */
  final CompiledMigration migration;

  final Method method;

  /** {@code current} is null if the class is gone. */
  ReplacedCodec(TypeDictionary.Entry entry, ClassCodec current) {
    super(
        current == null ? null : current.type,
        entry.description().sort(),
        current == null ? null : current.prototype());
    this.entry = entry;
    migration = entry.isSuperseded() ? null : type.getAnnotation(CompiledMigration.class);
    method = migration == null ? null : StoredClasses.migrationOf(type);
    if (migration != null) {
      Map<String, Field> fields = StoredClasses.fieldsOf(type);
      entry.replacement().keptAs().forEach((was, now) -> kept.put(was, fields.get(now)));
      fields.forEach((name, field) -> added.put(TypeDictionary.ADDED + name, field));
      wanted.addAll(kept.keySet());
      Arrays.stream(migration.parameters()).filter(name -> !name.isEmpty()).forEach(wanted::add);
    }
  }

  @Override
  Object readHead(ValueReader in) {
    requireUnfinished();
    return super.readHead(in);
  }

  @Override
  void readBody(ValueReader in, Object object) {
    requireUnfinished();
    OldObjects found = in.oldObjects();
    readInherited(in, object);
    Map<String, Object> values = new HashMap<>();
    for (Member member : entry.description().members()) {
      if (wanted.contains(member.name())) {
        values.put(member.name(), MigratingCodec.read(in, member.type()));
      } else {
        in.drop(() -> MigratingCodec.read(in, member.type()));
      }
    }
    for (InitialValue initial : entry.initialValues()) {
      if (wanted.contains(initial.field())) {
        values.put(initial.field(), in.readInitialValue(initial.firstName(), initial.storedForm()));
      } else if (added.get(initial.field()) instanceof Field field) {
        MigratingCodec.set(
            object, field, in.readUnfrozenValue(initial.field(), initial.storedForm()));
      }
    }
    found.add(new OldObject(this, object, values, in.frozenOwner()));
  }

  private void requireUnfinished() {
    if (migration == null) {
      throw new SupersededForm(entry.description().name());
    }
  }
}
