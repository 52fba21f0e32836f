package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.review.upgrade.CodeGraph.Kind;
import baton.review.upgrade.CodeGraph.Ref;
import java.util.*;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.signature.SignatureReader;
import org.objectweb.asm.signature.SignatureVisitor;
import org.objectweb.asm.tree.*;

/**
 * Finds what one method depends on, apart from the methods that it calls directly. If it gives an
 * object to the JDK or to a dependency, that may call back any class whose objects the method can
 * get at. A dependency's own methods leave that to their callers, who know the objects' types.
 */
final class MethodUses {
  /** These only test their operands, or hash them, which the operands note themselves. */
  private static final String HASHING = "hash|hashCode|deepHashCode|requireNonNull|check.*";

  /** Those that call nothing but {@code toString}. */
  private static final String PRINTING = "toString|valueOf|append|format|formatted|makeConcat.*";

  private final Originals originals;
  private final Hierarchy hierarchy;
  private final Set<Ref> uses = new LinkedHashSet<>();

  /** The types of the objects that it can get at, with their type arguments. */
  private final Set<String> touched = new TreeSet<>();

  private final boolean isOfDependency;
  private boolean prints;
  private boolean compares;
  private boolean readsClassNames;
  private boolean mayBeCalledBack;

  private MethodUses(Method method, Originals originals) {
    isOfDependency = originals.isDependency(method.owner());
    this.originals = originals;
    hierarchy = originals.application.hierarchy();
  }

  static List<Ref> of(Method method, Originals originals) {
    return afterReading(method, originals).finish();
  }

  /** The internal names of the types of the objects that the method can get at. */
  static Set<String> typesTouchedBy(Method method, Originals originals) {
    return afterReading(method, originals).touched;
  }

  private static MethodUses afterReading(Method method, Originals originals) {
    MethodUses finder = new MethodUses(method, originals);
    MethodNode node = method.node();
    finder.touch(node.signature, node.desc);
    if (node.name.matches("apply|invoke") && !finder.isOfDependency) {
      finder.addKeysOf(node);
    }
    node.instructions.forEach(instruction -> finder.add(method, instruction));
    return finder;
  }

  /** The JDK compares what a key function returns. An erased one shows that in its calls. */
  private void addKeysOf(MethodNode function) {
    Type own = Type.getReturnType(function.desc);
    Stream<Type> results =
        own.equals(Code.OBJECT)
            ? Instructions.calls(function).stream()
                .filter(call -> !call.owner.startsWith("baton/"))
                .map(call -> Type.getReturnType(call.desc))
            : Stream.of(own);
    results.forEach(type -> addNaturalOrders(type.getInternalName()));
  }

  private void addNaturalOrders(String type) {
    hierarchy.subtypes(type).stream()
        .filter(each -> hierarchy.isSubtype(each.name, "java/lang/Comparable"))
        .forEach(each -> uses.add(new Ref(Kind.DISPATCH, Names.binary(each.name), "compareTo")));
  }

  private List<Ref> finish() {
    for (String type : isOfDependency ? Set.<String>of() : touched) {
      if (hierarchy.subtypes(type).isEmpty()) {
        continue;
      }
      if (mayBeCalledBack) {
        uses.add(new Ref(Kind.DISPATCH, Names.binary(type)));
      }
      if (prints) {
        uses.add(new Ref(Kind.DISPATCH, Names.binary(type), "toString"));
      }
      if (compares) {
        addNaturalOrders(type);
      }
      if (readsClassNames) {
        hierarchy
            .subtypes(type)
            .forEach(each -> uses.add(new Ref(Kind.CLASS_NAME, Names.binary(each.name))));
      }
    }
    return List.copyOf(uses);
  }

  private void add(Method method, AbstractInsnNode instruction) {
    switch (instruction) {
      case FieldInsnNode access -> addField(access);
      case MethodInsnNode call -> addCall(call);
      case TypeInsnNode type -> touch(null, Type.getObjectType(type.desc).getDescriptor());
      case LdcInsnNode constant when constant.cst instanceof Type type -> addClassName(type);
      case InvokeDynamicInsnNode dynamic -> addDynamic(dynamic);
      case VarInsnNode load when load.var == 0 && !method.isStatic() -> {
        if (!isOnlyTheReceiver(load.getNext())) {
          touched.add(method.owner().name);
        }
      }
      default -> {}
    }
  }

  /** Whether the instruction after a load of {@code this} gives it to nobody else. */
  private boolean isOnlyTheReceiver(AbstractInsnNode next) {
    return next instanceof InvokeDynamicInsnNode
        || next.getOpcode() == GETFIELD
        || (next instanceof MethodInsnNode call
            && call.desc.startsWith("()")
            && originals.resolve(call) != null);
  }

  private void addClassName(Type type) {
    if (type.getSort() == Type.OBJECT && originals.application.contains(type.getInternalName())) {
      uses.add(new Ref(Kind.CLASS_NAME, type.getClassName()));
    }
  }

  private void addDynamic(InvokeDynamicInsnNode dynamic) {
    boolean isOfRecord = dynamic.bsm.getOwner().equals("java/lang/runtime/ObjectMethods");
    if (isOfRecord && dynamic.name.equals("toString")) {
      addClassName((Type) dynamic.bsmArgs[0]);
    }
    if (isOfRecord || dynamic.name.startsWith("makeConcat")) {
      addForeignCall(dynamic.name, dynamic.desc);
    }
    for (Object argument : dynamic.bsmArgs) {
      if (argument instanceof Handle handle && handle.getDesc().startsWith("(")) {
        addCall(new MethodInsnNode(0, handle.getOwner(), handle.getName(), handle.getDesc()));
      } else if (argument instanceof Handle handle) {
        addField(
            new FieldInsnNode(GETFIELD, handle.getOwner(), handle.getName(), handle.getDesc()));
      }
    }
  }

  private void addField(FieldInsnNode access) {
    if (!(hierarchy.resolve(access) instanceof Field field) || EnumSwitch.isTable(access)) {
      touch(null, access.desc);
      return;
    }
    touch(field.node().signature, access.desc);
    String owner = field.owner().name;
    if (!originals.application.contains(owner) || field.is(ACC_ENUM)) {
      return;
    } else if (access.getOpcode() == GETSTATIC) {
      uses.add(new Ref(Kind.STATIC, Names.binary(owner), access.name));
    } else if ((field.owner().access & ACC_ENUM) != 0) {
      boolean isBody = !field.owner().superName.equals("java/lang/Enum");
      uses.add(
          new Ref(Kind.CONSTANT_FIELDS, Names.binary(isBody ? field.owner().superName : owner)));
    }
  }

  private void addCall(MethodInsnNode call) {
    Method target = originals.resolve(call);
    if (target != null && target.isConstructor()) {
      uses.add(new Ref(Kind.MADE, Names.binary(call.owner)));
    } else if (target != null) {
      String signature = target.node().signature;
      touch(signature == null ? null : resultIn(signature), resultIn(call.desc));
    }
    if (target == null || originals.isDependency(target.owner())) {
      addForeignCall(call.name, call.desc);
    }
    // A call that names Object has been dealt with by the types of what it may be called on.
    if (call.getOpcode() != INVOKESTATIC
        && !call.name.matches("<init>|getClass")
        && !call.owner.equals(Hierarchy.OBJECT)
        && !Originals.isHashCode(call)
        && originals.boundTargetOf(call) == null
        && !call.owner.startsWith("[")
        && !hierarchy.subtypes(call.owner).isEmpty()
        && (!isOfDependency || originals.application.contains(call.owner))
        && !isInEnumSwitch(call)) {
      uses.add(new Ref(Kind.DISPATCH, Names.binary(call.owner), call.name));
    }
  }

  /** The digest has such a switch by its constants, so their ordinals do not matter. */
  private boolean isInEnumSwitch(MethodInsnNode call) {
    AbstractInsnNode next = call.getNext();
    return call.name.equals("ordinal")
        && next != null
        && EnumSwitch.at(next.getOpcode() == IALOAD ? next.getNext() : next, originals::find)
            != null;
  }

  private static String resultIn(String descriptorOrSignature) {
    return descriptorOrSignature.replaceFirst(".*\\)", "").replaceFirst("\\^.*", "");
  }

  private void addForeignCall(String name, String descriptor) {
    boolean takesObjects =
        Arrays.stream(Type.getArgumentTypes(descriptor)).anyMatch(this::mayBeOwn);
    if (name.equals("getClass")) {
      readsClassNames = true;
    } else if (name.matches("compare|sorted")) {
      compares = true;
    } else if (name.matches(PRINTING)) {
      prints |= takesObjects || descriptor.startsWith("()");
    } else if (!name.matches(HASHING)) {
      mayBeCalledBack |= takesObjects;
    }
  }

  /** Whether a value of this type may be, or may hold, one of the application's objects. */
  private boolean mayBeOwn(Type type) {
    Type element = type.getSort() == Type.ARRAY ? type.getElementType() : type;
    return element.getSort() == Type.OBJECT
        && (originals.application.contains(element.getInternalName())
            || !(hierarchy.find(element.getInternalName()) instanceof ClassNode library)
            || (library.access & ACC_FINAL) == 0
            || (library.signature != null && library.signature.startsWith("<")));
  }

  /** A type variable may stand for any class. */
  private void touch(String signature, String descriptor) {
    String text = signature != null ? signature : descriptor;
    // The reader takes a field's type as the result of a method.
    new SignatureReader(text.contains("(") ? text : "()" + text)
        .accept(
            new SignatureVisitor(ASM9) {
              @Override
              public void visitClassType(String name) {
                touched.add(name);
              }

              @Override
              public void visitTypeVariable(String name) {
                touched.add(Hierarchy.OBJECT);
              }

              @Override
              public void visitTypeArgument() {
                touched.add(Hierarchy.OBJECT);
              }
            });
  }
}
