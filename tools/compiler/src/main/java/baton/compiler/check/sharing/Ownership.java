package baton.compiler.check.sharing;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.sharing.Origin.Constant;
import baton.compiler.check.sharing.Origin.Element;
import baton.compiler.check.sharing.Origin.Kind;
import baton.compiler.check.sharing.Origin.Made;
import baton.compiler.check.sharing.Origin.Member;
import baton.compiler.check.sharing.Origin.Parameter;
import java.util.Map;
import org.objectweb.asm.Type;

/** Works out which entity or static an object belongs to, from its {@link Origin} in one method. */
record Ownership(Method method, Hierarchy hierarchy) {
  private static final Origin RECEIVER = new Parameter(0);

  /** The entity's field that the object is reached through, or null. */
  Member entityField(Origin origin) {
    for (Origin at = origin; at != null; at = at.parent()) {
      if (isEntityField(at)) {
        return (Member) at;
      }
    }
    return null;
  }

  /** The static or the enum's field that the object is reached through, or null. */
  Field constantField(Origin origin) {
    for (Origin at = origin; at != null && !isEntityField(at); at = at.parent()) {
      if (at instanceof Constant constant) {
        return constant.field();
      }
      if (at instanceof Member member && (member.field().owner().access & ACC_ENUM) != 0) {
        return member.field();
      }
    }
    return null;
  }

  /** Whether the object is the whole or a part of that value. A value ends at any entity. */
  boolean isWithin(Origin origin, Origin whole) {
    return origin.equals(whole)
        || (origin.parent() != null && !isEntityField(origin) && isWithin(origin.parent(), whole));
  }

  /** What is recorded for the object or for a value that it is part of, or null. */
  <T> T recordedFor(Origin origin, Map<Origin, T> records) {
    T found = records.get(origin);
    return found != null || origin.parent() == null || isEntityField(origin)
        ? found
        : recordedFor(origin.parent(), records);
  }

  boolean isSelf(Origin entity) {
    return runsAsEntity() && entity.equals(RECEIVER);
  }

  /**
   * Whether that entity is certainly not the one whose code is running. In a helper method it never
   * is certain, since the entity that the helper is given may be the one that called it.
   */
  boolean isSurelyOther(Origin entity) {
    if (method.isWorkflow() && method.isStatic()) {
      return true;
    }
    if (entity.root() instanceof Made made && made.kind() == Kind.ENTITY) {
      return true;
    }
    return runsAsEntity()
        && switch (entity) {
          case Parameter _ -> !isSelf(entity) && !method.is(ACC_SYNTHETIC);
          case Member member -> isEntityField(member) || !mayPointBack(member.field());
          case Element _ -> true;
          case Made _, Constant _ -> false;
        };
  }

  /** An inner class or a helper often refers to the entity that it is part of. */
  private boolean mayPointBack(Field field) {
    String type = Type.getType(field.node().desc).getInternalName();
    return hierarchy.isSubtype(method.owner().name, type)
        || hierarchy.isSubtype(type, method.owner().name);
  }

  private boolean runsAsEntity() {
    return !method.isStatic() && hierarchy.isEntity(method.owner().name);
  }

  private boolean isEntityField(Origin origin) {
    return origin instanceof Member member && hierarchy.isEntity(member.field().owner().name);
  }
}
