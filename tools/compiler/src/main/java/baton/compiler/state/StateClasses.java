package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import baton.abi.journal.Tracked;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.code.Names;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/** The classes whose instances are the application's own objects, and the fields of each. */
public final class StateClasses {
  static final String MARK = "baton$mark";
  static final String TRACKED = Type.getInternalName(Tracked.class);

  final Application application;
  final Hierarchy hierarchy;
  private final Set<String> valueRecords;

  public StateClasses(Application application, Set<String> valueRecords) {
    this.application = application;
    this.valueRecords = valueRecords;
    hierarchy = application.hierarchy();
  }

  List<ClassNode> all() {
    return application.classes().stream().filter(this::includes).toList();
  }

  /** Leaves out interfaces, and the frames and steps that the compiler made. */
  boolean includes(ClassNode type) {
    return application.contains(type.name)
        && (type.access & ACC_INTERFACE) == 0
        && !type.name.startsWith(Names.PACKAGE)
        && !libraryBase(type).startsWith("baton/abi/run/");
  }

  boolean isFree(ClassNode type) {
    return valueRecords.contains(type.name);
  }

  /** Whether its superclass is not the application's. */
  boolean isRoot(ClassNode type) {
    return !application.contains(type.superName);
  }

  /** The nearest superclass that is not the application's. */
  String libraryBase(ClassNode type) {
    return isRoot(type) ? type.superName : libraryBase(application.find(type.superName));
  }

  /** The instance fields that the class itself declares, in the order they are stored. */
  List<FieldNode> fieldsOf(ClassNode type) {
    return type.fields.stream()
        .filter(field -> (field.access & ACC_STATIC) == 0 && !field.name.equals(MARK))
        .sorted(Comparator.comparing(field -> field.name))
        .toList();
  }

  /** Fields are numbered through the whole chain of superclasses. */
  int firstSlotOf(ClassNode type) {
    ClassNode parent = application.find(type.superName);
    return parent == null ? 0 : firstSlotOf(parent) + fieldsOf(parent).size();
  }
}
