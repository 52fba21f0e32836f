package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.FillsCache;
import baton.abi.values.Barriers;
import baton.abi.values.CloneSources;
import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.OldNames;
import baton.compiler.code.Types;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Gives each cache of a cloneable class the hidden field that {@link CloneSources} describes. A
 * clone sets that field, and an assignment to the cache clears it. This pass comes after the
 * analyses, which should not see the field, and before the barriers and codecs, which must.
 */
public final class TrackCloneSources {
  private static final int ACCESS = ACC_PUBLIC | ACC_SYNTHETIC;
  private static final String CLONE = "()Ljava/lang/Object;";

  private TrackCloneSources() {}

  public static void run(Application application, List<Field> caches) {
    caches.forEach(cache -> addSource(cache, application));
    caches.stream()
        .map(cache -> rootOf(cache.owner(), application))
        .distinct()
        .forEach(TrackCloneSources::watchClones);
    application.hierarchy().forgetAnswers();
  }

  private static void addSource(Field cache, Application application) {
    ClassNode owner = cache.owner();
    String name = cache.node().name + CloneSources.SUFFIX;
    Type type = Types.of(owner);
    FieldNode source =
        new FieldNode(
            ACC_PRIVATE | ACC_TRANSIENT | ACC_SYNTHETIC, name, type.getDescriptor(), null, null);
    source
        .visitAnnotation(Type.getDescriptor(FillsCache.class), true)
        .visit("value", MarkCaches.numberOf(cache));
    List<String> oldNames =
        OldNames.in(cache.node().visibleAnnotations).stream()
            .map(old -> old + CloneSources.SUFFIX)
            .toList();
    if (!oldNames.isEmpty()) {
      source.visibleAnnotations.add(OldNames.annotation(oldNames));
    }
    owner.fields.add(source);

    String assign = "baton$assign$" + cache.node().name;
    String descriptor = "(" + type + cache.node().desc + ")V";
    for (Method method : application.methods()) {
      for (FieldInsnNode write : Instructions.of(method.node(), FieldInsnNode.class)) {
        // A constructor's own object is no clone, and may not be initialised yet.
        if (write.getOpcode() == PUTFIELD
            && write.owner.equals(owner.name)
            && write.name.equals(cache.node().name)
            && !(method.isConstructor()
                && new MethodFlow(method, application.hierarchy()).operand(write, 1).isThis())) {
          var call = new MethodInsnNode(INVOKESTATIC, owner.name, assign, descriptor);
          method.node().instructions.set(write, call);
        }
      }
    }
    Type cached = Type.getType(cache.node().desc);
    LabelNode known = new LabelNode();
    Code code = new Code().self().load(cached, 1);
    code.field(PUTFIELD, owner.name, cache.node().name, cached);
    code.self().field(GETFIELD, owner.name, name, type).jump(IFNULL, known);
    code.self().op(ACONST_NULL).field(PUTFIELD, owner.name, name, type);
    code.add(known).op(RETURN).define(owner, ACCESS | ACC_STATIC, assign, descriptor);
  }

  private static ClassNode rootOf(ClassNode type, Application application) {
    return application.contains(type.superName)
        ? rootOf(application.find(type.superName), application)
        : type;
  }

  /** Every clone is made by a call from the topmost of the application's classes to the JDK. */
  private static void watchClones(ClassNode root) {
    if (root.methods.stream().noneMatch(each -> (each.name + each.desc).equals("clone" + CLONE))) {
      Code clone = new Code().self().invokeSuper(root, "clone", CLONE);
      clone.op(DUP).call(Barriers.class, "born").op(ARETURN).define(root, ACCESS, "clone", CLONE);
    }
    for (var method : root.methods) {
      for (MethodInsnNode call : Instructions.calls(method)) {
        if (call.getOpcode() == INVOKESPECIAL
            && call.name.equals("clone")
            && call.desc.startsWith("()")
            && !call.owner.equals(root.name)) {
          method.instructions.insertBefore(call, new Code().op(DUP).instructions());
          Code after = new Code().call(CloneSources.class, "afterCloning");
          method.instructions.insert(
              call, after.cast(Type.getReturnType(call.desc)).instructions());
          method.maxStack++;
        }
      }
    }
    root.interfaces.add(Type.getInternalName(CloneSources.Copyable.class));
    Code bare = new Code().self().invokeSuper(root, "clone", CLONE).op(ARETURN);
    bare.define(root, ACCESS, "batonBareClone", CLONE);
  }
}
