package baton.testkit;

import baton.Entity;
import baton.Run;
import baton.abi.jar.ResourceLoader;
import baton.compiler.application.CacheFields;
import baton.compiler.application.ClassPath;
import baton.compiler.application.JsonMembers;
import baton.compiler.application.LazyFill;
import baton.compiler.application.Substitutes;
import baton.compiler.application.UnsignedMarks;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;

/**
 * Loads an application with a call to {@link Rollback#using} before each use of an entity's field.
 * It leaves out monitors. A request is alone, but a run has a thread of its own, which would block
 * on one that its caller holds, or hold one while it waits.
 */
final class WatchingLoader extends ResourceLoader {
  private final Map<String, byte[]> classFiles;

  private final ClassPath classPath;

  /** By class and name, the private fields that a library fills on first use. A read may do so. */
  private final Set<String> lazyFields = ConcurrentHashMap.newKeySet();

  private final Set<String> memoFields = ConcurrentHashMap.newKeySet();

  /** Null until it is needed. */
  private Set<String> packagesWithCallers;

  WatchingLoader(ClassPath classPath) {
    super("plain", WatchingLoader.class.getClassLoader());
    this.classPath = classPath;
    this.classFiles = classPath.classFiles();
  }

  @Override
  protected List<byte[]> contentsOf(String name) {
    return classPath.resources().apply(name);
  }

  /** Looks here first, since a test usually has the application on its class path too. */
  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    byte[] original = classFiles.get(name.replace('.', '/'));
    if (original == null) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    String internalName = name.replace('.', '/');
    setClassAssertionStatus(
        name, Substitutes.hasAssertions(internalName, classPath.own().contains(internalName)));
    byte[] watched = watch(original);
    return defineClass(name, watched, 0, watched.length);
  }

  /** Whether a library replaces that value of the field on first use, which even a read may do. */
  static boolean isLazyInALibrary(Field field, Object value) {
    Class<?> owner = field.getDeclaringClass();
    if (!(owner.getClassLoader() instanceof WatchingLoader loader)) {
      return false;
    }
    String name = owner.getName() + "." + field.getName();
    return loader.memoFields.contains(name) || (value == null && loader.lazyFields.contains(name));
  }

  private byte[] watch(byte[] original) {
    ClassReader reader = new ClassReader(original);
    ClassNode type = new ClassNode();
    reader.accept(type, ClassReader.SKIP_FRAMES);
    List<String> caches =
        CacheFields.of(type, classPath.own().contains(type.name)).stream()
            .map(field -> field.name)
            .toList();
    if (!classPath.own().contains(type.name)) {
      type.fields.stream()
          .filter(
              field ->
                  (field.access & (Opcodes.ACC_PRIVATE | Opcodes.ACC_FINAL)) == Opcodes.ACC_PRIVATE)
          .filter(field -> CacheFields.methodOf(type, field) != null)
          .forEach(field -> lazyFields.add(type.name.replace('/', '.') + "." + field.name));
      if (LazyFill.of(type) instanceof LazyFill fill) {
        fill.writes()
            .forEach(each -> memoFields.add(type.name.replace('/', '.') + "." + each.name));
      }
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    withJsonMembersMarked(reader)
        .accept(
            new ClassVisitor(Opcodes.ASM9, writer) {
              /**
               * A cache is no part of a reply or of the state, and both leave out synthetic fields.
               */
              @Override
              public FieldVisitor visitField(
                  int access, String name, String descriptor, String signature, Object value) {
                return super.visitField(
                    access | (caches.contains(name) ? Opcodes.ACC_SYNTHETIC : 0),
                    name,
                    descriptor,
                    signature,
                    value);
              }

              @Override
              public MethodVisitor visitMethod(
                  int access,
                  String name,
                  String descriptor,
                  String signature,
                  String[] exceptions) {
                MethodVisitor next =
                    super.visitMethod(
                        access & ~Opcodes.ACC_SYNCHRONIZED,
                        name,
                        descriptor,
                        signature,
                        exceptions);
                if ((name + descriptor).equals("removeEldestEntry(Ljava/util/Map$Entry;)Z")) {
                  next = new EvictionGuard(next);
                }
                return new Watcher(next, name.equals("<init>") ? reader.getClassName() : null);
              }
            });
    return writer.toByteArray();
  }

  /** Any class may turn out to be an argument's. The marks do nothing unless it is. */
  private ClassNode withJsonMembersMarked(ClassReader reader) {
    List<ClassNode> lineage = new ArrayList<>();
    for (ClassReader each = reader; each != null; ) {
      lineage.add(new ClassNode());
      each.accept(lineage.getLast(), 0);
      each =
          classFiles.get(each.getSuperName()) instanceof byte[] parent
              ? new ClassReader(parent)
              : null;
    }
    JsonMembers.mark(lineage, this::parse, this::hasCallers);
    CacheFields.markAssigned(lineage.getFirst(), classPath.own().contains(reader.getClassName()));
    new UnsignedMarks(this::parse).mark(lineage.getFirst());
    return lineage.getFirst();
  }

  private boolean hasCallers(String packageName) {
    if (packagesWithCallers == null) {
      packagesWithCallers =
          classPath.own().stream()
              .map(this::parse)
              .filter(JsonMembers::takesArguments)
              .map(JsonMembers::packageOf)
              .collect(Collectors.toSet());
    }
    return packagesWithCallers.contains(packageName);
  }

  /** Null if it is not the application's. */
  private ClassNode parse(String internalName) {
    if (!(classFiles.get(internalName) instanceof byte[] classFile)) {
      return null;
    }
    ClassNode type = new ClassNode();
    new ClassReader(classFile).accept(type, ClassReader.SKIP_FRAMES);
    return type;
  }

  private boolean isEntity(String internalName) {
    byte[] classFile = classFiles.get(internalName);
    return classFile == null
        ? internalName.equals(Type.getInternalName(Entity.class))
            || internalName.equals(Type.getInternalName(Run.class))
        : isEntity(new ClassReader(classFile).getSuperName());
  }

  private static final class EvictionGuard extends MethodVisitor {
    EvictionGuard(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitInsn(int opcode) {
      if (opcode == Opcodes.IRETURN) {
        super.visitMethodInsn(
            Opcodes.INVOKESTATIC, Type.getInternalName(Rollback.class), "evicts", "(Z)Z", false);
      }
      super.visitInsn(opcode);
    }
  }

  private final class Watcher extends MethodVisitor {
    /** Until a constructor has called its super, {@code this} may be written but not passed. */
    private String unborn;

    private int pendingAllocations;

    Watcher(MethodVisitor next, String constructedClass) {
      super(Opcodes.ASM9, next);
      this.unborn = constructedClass;
    }

    @Override
    public void visitInsn(int opcode) {
      if (opcode == Opcodes.MONITORENTER) {
        super.visitMethodInsn(
            Opcodes.INVOKESTATIC,
            "java/util/Objects",
            "requireNonNull",
            "(Ljava/lang/Object;)Ljava/lang/Object;",
            false);
      }
      boolean isMonitor = opcode == Opcodes.MONITORENTER || opcode == Opcodes.MONITOREXIT;
      super.visitInsn(isMonitor ? Opcodes.POP : opcode);
    }

    @Override
    public void visitTypeInsn(int opcode, String type) {
      pendingAllocations += opcode == Opcodes.NEW ? 1 : 0;
      super.visitTypeInsn(opcode, type);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      if (name.equals("<init>") && pendingAllocations-- == 0) {
        unborn = null;
      }
      super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
      if (opcode == Opcodes.GETFIELD && isEntity(owner)) {
        super.visitInsn(Opcodes.DUP);
        notice();
      } else if (opcode == Opcodes.PUTFIELD && !owner.equals(unborn) && isEntity(owner)) {
        copyOwnerOverValue(Type.getType(descriptor).getSize());
        notice();
      }
      super.visitFieldInsn(opcode, owner, name, descriptor);
    }

    private void copyOwnerOverValue(int valueSlots) {
      if (valueSlots == 1) {
        super.visitInsn(Opcodes.DUP2);
        super.visitInsn(Opcodes.POP);
      } else {
        super.visitInsn(Opcodes.DUP2_X1);
        super.visitInsn(Opcodes.POP2);
        super.visitInsn(Opcodes.DUP_X2);
      }
    }

    private void notice() {
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC,
          Type.getInternalName(Rollback.class),
          "using",
          "(Lbaton/Entity;)V",
          false);
    }
  }
}
