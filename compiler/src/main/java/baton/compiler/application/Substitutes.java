package baton.compiler.application;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.POP;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Changes each class as it is read, wherever it uses what means nothing to a single isolated
 * request. Locks are erased. Atomics, concurrent maps and loggers become the plain classes of
 * {@code baton.compiler.library}, which are then compiled and stored like any dependency's.
 */
public final class Substitutes {
  /** The package that those classes have in an application. Stored state names it. */
  public static final String PACKAGE = "baton/library/";

  private static final String SOURCE_PACKAGE = "baton/compiler/library/";
  private static final String SLF4J = "org/slf4j/Logger";
  private static final String SLF4J_SUBSTITUTE = PACKAGE + "Slf4jLogger";
  private static final String INTRINSICS = "kotlin/jvm/internal/Intrinsics";
  private static final Pattern REPLACED =
      Pattern.compile(
          "java/util/(logging/Logger|StringTokenizer|concurrent/(atomic/Atomic(Integer|Long|Boolean|Reference)"
              + "|locks/Reentrant(ReadWrite)?Lock(\\$(Read|Write)Lock)?|CopyOnWriteArrayList"
              + "|ConcurrentHashMap(\\$KeySetView)?|ConcurrentSkipListMap))");
  private static final Set<String> REPLACED_IN_DEPENDENCIES =
      Set.of("java/lang/ThreadLocal", "java/util/WeakHashMap");

  private static final class Names extends Remapper {
    private final boolean isOwn;

    Names(boolean isOwn) {
      super(ASM9);
      this.isOwn = isOwn;
    }

    @Override
    public String map(String name) {
      boolean isReplaced =
          name.startsWith(SOURCE_PACKAGE)
              || (name.startsWith("java/util/") && REPLACED.matcher(name).matches())
              || (!isOwn && REPLACED_IN_DEPENDENCIES.contains(name));
      return isReplaced ? PACKAGE + name.substring(name.lastIndexOf('/') + 1) : name;
    }
  }

  private Substitutes() {}

  static ClassNode read(byte[] classFile, boolean isOwn) {
    ClassNode type = ClassFiles.parse(classFile, new Names(isOwn));
    CacheFields.of(type, isOwn).forEach(field -> field.access |= ACC_SYNTHETIC);
    String entry = "java/util/AbstractMap$SimpleImmutableEntry";
    // The JDK's entry keeps its fields to itself, so its subclasses could not be stored.
    String parent =
        !isOwn && entry.equals(type.superName) ? PACKAGE + "FixedEntry" : type.superName;
    for (MethodNode method : type.methods) {
      method.access &= ~ACC_SYNCHRONIZED;
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call) {
          boolean isSuperCall =
              call.getOpcode() == INVOKESPECIAL && call.owner.equals(type.superName);
          call.owner = isSuperCall ? parent : call.owner;
          redirect(call, type, method);
        } else if (instruction.getOpcode() == MONITORENTER) {
          method.instructions.insertBefore(instruction, requireNonNull(""));
          method.instructions.set(instruction, new InsnNode(POP));
        } else if (instruction.getOpcode() == MONITOREXIT) {
          method.instructions.set(instruction, new InsnNode(POP));
        }
      }
    }
    type.superName = parent;
    type.signature =
        type.signature == null || parent == null || !parent.equals(PACKAGE + "FixedEntry")
            ? type.signature
            : type.signature.replace(entry, parent);
    return type;
  }

  /** The substitute of this name, or null. */
  static ClassNode find(String name, Application application) {
    if (!name.startsWith(PACKAGE)) {
      return null;
    }
    String file = "/" + SOURCE_PACKAGE + name.substring(PACKAGE.length()) + ".class";
    try (InputStream in = Substitutes.class.getResourceAsStream(file)) {
      ClassNode type = in == null ? null : read(in.readAllBytes(), false);
      if (name.equals(SLF4J_SUBSTITUTE) && application.find(SLF4J) instanceof ClassNode logger) {
        type.interfaces.add(SLF4J);
        logger.methods.stream()
            .filter(method -> (method.access & ACC_ABSTRACT) != 0 && !method.name.equals("getName"))
            .forEach(method -> implement(type, method));
      }
      return type;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void redirect(MethodInsnNode call, ClassNode type, MethodNode method) {
    switch (call.owner + "." + call.name) {
      case "org/slf4j/LoggerFactory.getLogger" -> {
        call.owner = SLF4J_SUBSTITUTE;
        call.desc = call.desc.replace(SLF4J, SLF4J_SUBSTITUTE);
      }
      case "java/lang/System.getLogger" -> call.owner = PACKAGE + "SystemLogger";
      case INTRINSICS + ".sanitizeStackTrace" -> {
        // It only hides Kotlin's own lines from a stack trace, which a request cannot read.
        if (Type.getArgumentCount(call.desc) == 2) {
          method.instructions.insertBefore(call, new InsnNode(POP));
        }
        method.instructions.remove(call);
      }
      case INTRINSICS + ".checkNotNullParameter" -> {
        // Kotlin would read the name of the method from the stack.
        if (call.getPrevious() instanceof LdcInsnNode parameter) {
          parameter.cst =
              "Parameter specified as non-null is null: method %s.%s, parameter %s"
                  .formatted(type.name.replace('/', '.'), method.name, parameter.cst);
          method.instructions.insertBefore(call, requireNonNull("Ljava/lang/String;"));
          method.instructions.set(call, new InsnNode(POP));
        }
      }
      default -> {}
    }
  }

  private static MethodInsnNode requireNonNull(String message) {
    String descriptor = "(Ljava/lang/Object;" + message + ")Ljava/lang/Object;";
    return new MethodInsnNode(INVOKESTATIC, "java/util/Objects", "requireNonNull", descriptor);
  }

  /**
   * SLF4J's logger has some sixty methods, which vary with its version. Each asks about a level, or
   * takes perhaps a marker, a format and its arguments.
   */
  private static void implement(ClassNode type, MethodNode declared) {
    MethodNode method = new MethodNode(ACC_PUBLIC, declared.name, declared.desc, null, null);
    GeneratorAdapter code = new GeneratorAdapter(method, ACC_PUBLIC, method.name, method.desc);
    String level = method.name.replaceAll("^is|Enabled$", "").toUpperCase(Locale.ROOT);
    boolean isEnabled = level.matches("INFO|WARN|ERROR");
    if (method.name.startsWith("is")) {
      code.push(isEnabled);
    } else if (isEnabled) {
      int format = method.desc.startsWith("(Ljava/lang/String;") ? 0 : 1;
      int count = Type.getArgumentCount(method.desc) - format - 1;
      code.loadThis();
      code.push(level);
      code.loadArg(format);
      if (method.desc.contains("[")) {
        code.loadArg(format + 1);
      } else {
        code.push(count);
        code.newArray(Type.getType(Object.class));
        for (int i = 0; i < count; i++) {
          code.dup();
          code.push(i);
          code.loadArg(format + 1 + i);
          code.arrayStore(Type.getType(Object.class));
        }
      }
      String descriptor = "(Ljava/lang/String;Ljava/lang/String;[Ljava/lang/Object;)V";
      code.visitMethodInsn(INVOKEVIRTUAL, type.name, "write", descriptor, false);
    }
    code.returnValue();
    code.visitMaxs(7, 5);
    type.methods.add(method);
  }
}
