package baton.compiler.entities;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.codec.CompiledEntity;
import baton.abi.run.Entities;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Names;
import baton.compiler.code.Types;
import baton.compiler.normalise.PostponeAllocations;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Turns entity constructors into ordinary methods. Unlike a constructor, those can be split, and
 * can run on the worker that owns the key. Each class is left with one constructor, which makes a
 * stub: an instance with a key and no state.
 */
final class LiftConstructors {
  private static final String COMPILED_ENTITY = Type.getInternalName(CompiledEntity.class);

  private final Application application;
  private final Hierarchy hierarchy;

  LiftConstructors(Application application) {
    this.application = application;
    this.hierarchy = application.hierarchy();
  }

  /** Returns a static method for each constructor of a concrete class, which needs a gate. */
  List<Method> lift(List<Method> constructors) {
    application.methods().forEach(this::rewriteConstructorCalls);
    List<Method> makers = new ArrayList<>();
    for (Method constructor : constructors) {
      MethodNode node = constructor.node();
      node.name = Names.INIT;
      node.access = ACC_PUBLIC | ACC_SYNTHETIC;
      if ((constructor.owner().access & ACC_ABSTRACT) == 0) {
        makers.add(defineMaker(constructor));
      }
    }
    hierarchy.subtypes(Hierarchy.ENTITY).forEach(LiftConstructors::defineStubConstructor);
    hierarchy.forgetAnswers();
    return makers;
  }

  private void rewriteConstructorCalls(Method method) {
    List<MethodInsnNode> calls =
        Instructions.calls(method.node()).stream()
            .filter(call -> call.name.equals("<init>") && hierarchy.isEntity(call.owner))
            .toList();
    MethodFlow flow = calls.isEmpty() ? null : new MethodFlow(method, hierarchy);
    for (MethodInsnNode call : calls) {
      AbstractInsnNode allocation = flow.receiver(call).allocation();
      if (allocation != null) {
        ClassNode entity = application.find(call.owner);
        Code create =
            new Code().invoke(INVOKESTATIC, entity, Names.NEW, makerOf(entity, call.desc));
        PostponeAllocations.replace(method.node(), flow, call, create);
      } else if (call.owner.equals(Hierarchy.ENTITY)) {
        Instructions.replace(method.node(), call, new Code().call(Entities.class, "register"));
      } else {
        call.name = Names.INIT;
      }
    }
  }

  private Method defineMaker(Method initialiser) {
    ClassNode entity = initialiser.owner();
    String descriptor = initialiser.node().desc;
    int typeNumber = hierarchy.entityClasses().indexOf(entity);
    Code code = newStub(new Code(), entity, typeNumber);
    code.loadAll(Type.getArgumentTypes(descriptor), 0);
    code.invoke(INVOKESPECIAL, entity, Names.INIT, descriptor);
    // The creator gets a stub, and not the instance that has the state, so that its reference does
    // not keep that state in memory.
    newStub(code, entity, typeNumber).op(ARETURN);
    int access = ACC_PUBLIC | ACC_STATIC | ACC_SYNTHETIC;
    return new Method(entity, code.define(entity, access, Names.MAKE, makerOf(entity, descriptor)));
  }

  private static Code newStub(Code code, ClassNode entity, int typeNumber) {
    code.allocate(entity.name).load(Code.STRING, 0).push(typeNumber);
    return code.construct(entity.name, Code.STRING, Type.INT_TYPE);
  }

  private static String makerOf(ClassNode entity, String constructorDescriptor) {
    return Type.getMethodDescriptor(Types.of(entity), Type.getArgumentTypes(constructorDescriptor));
  }

  private static void defineStubConstructor(ClassNode entity) {
    if (entity.superName.equals(Hierarchy.ENTITY)) {
      entity.superName = COMPILED_ENTITY;
      if (entity.signature != null) {
        entity.signature =
            entity.signature.replaceFirst("(^|>)Lbaton/Entity;", "$1L" + COMPILED_ENTITY + ";");
      }
    }
    entity.fields.stream()
        .filter(field -> (field.access & ACC_STATIC) == 0)
        .forEach(field -> field.access &= ~ACC_FINAL);
    Code code = new Code().self().load(Code.STRING, 1).load(Type.INT_TYPE, 2);
    code.construct(entity.superName, Code.STRING, Type.INT_TYPE).op(RETURN);
    code.define(entity, ACC_PUBLIC | ACC_SYNTHETIC, "<init>", "(Ljava/lang/String;I)V");
  }
}
