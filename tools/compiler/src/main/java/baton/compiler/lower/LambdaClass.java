package baton.compiler.lower;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.LoweredLambda;
import baton.compiler.application.Hierarchy;
import baton.compiler.code.Code;
import baton.compiler.code.Types;
import java.lang.invoke.LambdaMetafactory;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.InstructionAdapter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** The class that {@link LambdaMetafactory} would have made at run time for one site. */
final class LambdaClass {
  private final ClassNode host;
  private final InvokeDynamicInsnNode site;
  private final MethodNode target;
  private final Type[] captures;
  private final Set<String> interfaces = new LinkedHashSet<>();
  private final Set<Type> methodTypes = new LinkedHashSet<>();
  private final ClassNode node;

  LambdaClass(ClassNode host, String name, InvokeDynamicInsnNode site, MethodNode target) {
    this.host = host;
    this.site = site;
    this.target = target;
    captures = Type.getArgumentTypes(site.desc);
    interfaces.add(Type.getReturnType(site.desc).getInternalName());
    methodTypes.add((Type) site.bsmArgs[0]);
    readExtraArguments();
    interfaces.add(Type.getInternalName(LoweredLambda.class));
    node = Types.newClass(name, Hierarchy.OBJECT, List.copyOf(interfaces));
    node.sourceFile = host.sourceFile;
    defineFieldsAndFactory();
    methodTypes.forEach(this::defineMethod);
  }

  ClassNode node() {
    return node;
  }

  Code callToMake() {
    return new Code().invoke(INVOKESTATIC, node, "make", factoryDescriptor());
  }

  private String factoryDescriptor() {
    return Type.getMethodDescriptor(Types.of(node), captures);
  }

  /** An intersection type or a generic bridge makes javac use the alternative factory. */
  private void readExtraArguments() {
    if (site.bsmArgs.length <= 3) {
      return;
    }
    Iterator<Object> rest = Arrays.stream(site.bsmArgs).skip(3).iterator();
    int flags = (Integer) rest.next();
    int markers = (flags & LambdaMetafactory.FLAG_MARKERS) == 0 ? 0 : (Integer) rest.next();
    for (int i = 0; i < markers; i++) {
      interfaces.add(((Type) rest.next()).getInternalName());
    }
    int bridges = (flags & LambdaMetafactory.FLAG_BRIDGES) == 0 ? 0 : (Integer) rest.next();
    for (int i = 0; i < bridges; i++) {
      methodTypes.add((Type) rest.next());
    }
    if ((flags & LambdaMetafactory.FLAG_SERIALIZABLE) != 0) {
      interfaces.add("java/io/Serializable");
    }
  }

  private void defineFieldsAndFactory() {
    Code constructor = new Code().self().construct(Hierarchy.OBJECT);
    for (int i = 0; i < captures.length; i++) {
      String descriptor = captures[i].getDescriptor();
      node.fields.add(new FieldNode(ACC_PRIVATE | ACC_FINAL, "c" + i, descriptor, null, null));
      constructor.self().load(captures[i], 1 + Code.slotOf(captures, i));
      constructor.field(PUTFIELD, node.name, "c" + i, captures[i]);
    }
    String descriptor = Type.getMethodDescriptor(Type.VOID_TYPE, captures);
    constructor.op(RETURN).define(node, ACC_PUBLIC | ACC_SYNTHETIC, "<init>", descriptor);
    Code factory = new Code().allocate(node.name).loadAll(captures, 0);
    factory.construct(node.name, captures).op(ARETURN);
    factory.define(node, ACC_PUBLIC | ACC_STATIC | ACC_SYNTHETIC, "make", factoryDescriptor());
  }

  private void defineMethod(Type erased) {
    Type instantiated = (Type) site.bsmArgs[2];
    Type[] given = erased.getArgumentTypes();
    Type[] wanted = Type.getArgumentTypes(target.desc);
    Code code = new Code();
    for (int i = 0; i < captures.length; i++) {
      code.self().field(GETFIELD, node.name, "c" + i, captures[i]);
      convert(code, captures[i], wanted[i]);
    }
    for (int i = 0; i < given.length; i++) {
      Type actual = instantiated.getArgumentTypes()[i];
      code.load(given[i], 1 + Code.slotOf(given, i));
      convert(code, given[i], actual);
      convert(code, actual, wanted[captures.length + i]);
    }
    code.invoke(INVOKESTATIC, host, target.name, target.desc);
    Type result = Type.getReturnType(target.desc);
    if (!Types.isReference(erased.getReturnType()) || !Types.isReference(result)) {
      convert(code, result, instantiated.getReturnType());
      result = instantiated.getReturnType();
    }
    convert(code, result, erased.getReturnType());
    code.returnValue(erased.getReturnType());
    code.define(node, ACC_PUBLIC, site.name, erased.getDescriptor());
  }

  private static void convert(Code code, Type from, Type to) {
    if (from.equals(to)) {
      return;
    } else if (to.getSort() == Type.VOID) {
      code.pop(from);
    } else if (Types.isReference(to)) {
      code.box(from).cast(to);
    } else if (!Types.isReference(from)) {
      widen(code, from, to);
    } else if (Types.primitiveOf(from) != null) {
      widen(code.unbox(Types.primitiveOf(from)), Types.primitiveOf(from), to);
    } else if (to.getSort() == Type.BOOLEAN || to.getSort() == Type.CHAR) {
      code.unbox(to);
    } else {
      String name = to.getClassName() + "Value";
      code.cast(Type.getType(Number.class));
      code.add(new MethodInsnNode(INVOKEVIRTUAL, "java/lang/Number", name, "()" + to));
    }
  }

  private static void widen(Code code, Type from, Type to) {
    if (!from.equals(to)) {
      MethodNode conversion = new MethodNode();
      new InstructionAdapter(conversion).cast(from, to);
      code.instructions().add(conversion.instructions);
    }
  }
}
