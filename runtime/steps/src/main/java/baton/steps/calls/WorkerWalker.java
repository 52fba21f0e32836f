package baton.steps.calls;

import baton.abi.FromJson;
import baton.abi.JdkNames;
import baton.abi.codec.ValueRecord;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.MarkWord;
import baton.abi.util.Identity;
import baton.abi.util.LinkedHashMap;
import baton.abi.util.OwnKeys;
import baton.description.ConstantNames;
import baton.description.ValueWalker;
import baton.steps.release.CompilerRelease;
import java.lang.reflect.Field;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Walks the objects of compiled code. Replies are digested, so none of its answers may depend on
 * where the entities live: it asks only what the application could ask too.
 */
final class WorkerWalker extends ValueWalker {
  /** For the testkit's classes, which are not compiled, but have the compiler's marks. */
  static final class Uncompiled extends ValueWalker {
    Uncompiled(ConstantNames constants) {
      super(constants);
    }

    @Override
    protected Object identityOf(Object value) {
      return ValueWriter.isEmptyArray(value) ? null : super.identityOf(value);
    }

    @Override
    protected boolean isPartOfValue(Field field) {
      return super.isPartOfValue(field) || isAssignedCache(field);
    }
  }

  private final Shapes shapes;
  private final Map<Class<?>, Boolean> ownClasses = new ConcurrentHashMap<>();

  WorkerWalker(Shapes shapes) {
    super(new ConstantNames());
    this.shapes = shapes;
  }

  /**
   * It goes by the canonical form, which is the same whether or not an entity has been decoded. An
   * object and its copies have one frozen mark.
   */
  @Override
  protected Object identityOf(Object value) {
    if (value instanceof ValueRecord
        || (ValueWriter.isEmptyArray(value) && shapes.compiler.isAtLeast(CompilerRelease.V0_4_1))) {
      return null;
    }
    long mark = MarkWord.of(value);
    return MarkWord.isFrozen(mark) ? (Object) mark : super.identityOf(value);
  }

  @Override
  protected boolean isSame(Object first, Object second) {
    return Identity.isKnownSame(first, second);
  }

  @Override
  protected boolean isOwn(Class<?> type) {
    return ownClasses.computeIfAbsent(type, shapes::isApplicationClass);
  }

  @Override
  protected boolean isPartOfValue(Field field) {
    String name = field.getName();
    return (super.isPartOfValue(field) || isAssignedCache(field))
        && !HiddenMembers.isField(name)
        && !HiddenMembers.isLockId(name);
  }

  private static boolean isAssignedCache(Field field) {
    return field.isAnnotationPresent(FromJson.Sets.class);
  }

  @Override
  protected String nameOf(Class<?> type) {
    return JdkNames.nameForPeople(type);
  }

  @Override
  protected String packageOfContainers() {
    return "baton.abi.util.";
  }

  @Override
  protected Comparator<?> orderOf(Object container) {
    return KeyOrders.orderOf(container);
  }

  /** A worker's hash tables have one order everywhere. */
  @Override
  protected boolean hasOrder(Object container) {
    return true;
  }

  @Override
  protected boolean isInAccessOrder(Object linkedMap) {
    return linkedMap instanceof LinkedHashMap<?, ?> map && OwnKeys.isInAccessOrder(map);
  }
}
