package baton.compiler.application;

import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.steps.calls.HiddenIndex;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Rewrites each class as it is read, to remove what exists only for threads. A request runs alone,
 * so locks are erased. Atomics, concurrent maps and loggers become the plain classes of {@code
 * baton.compiler.library}, which are then compiled and stored like any dependency's. So does a run,
 * which keeps its place on a thread only while it is uncompiled, and so does the store behind an
 * index.
 */
public final class Substitutes {
  /** The package that those classes have in an application. Stored state names it. */
  public static final String PACKAGE = "baton/library/";

  /** The hidden entity class that every application has, for the entries of indexes. */
  public static final String INDEX_NODE = HiddenIndex.NODE_CLASS.replace('.', '/');

  /** These are copied from the API under their own names, and compiled like the substitutes. */
  public static final List<String> COPIED =
      List.of("baton/Index", "baton/Index$Range", "baton/Page");

  /** So are these, but only into an application that uses them. */
  private static final List<String> COPIED_IF_USED =
      List.of(
          "baton/Caller",
          "baton/Http",
          OptIns.HTTP_EFFECT,
          "baton/Records",
          "baton/Records$Action",
          "baton/Records$Entry",
          "baton/Records$Failure",
          "baton/Records$Progress");

  private static final String CALLERS = PACKAGE + "Callers";
  private static final String SOURCE_PACKAGE = "baton/compiler/library/";
  private static final String INTRINSICS = "kotlin/jvm/internal/Intrinsics";
  private static final Pattern REPLACED =
      Pattern.compile(
          "java/util/(logging/Logger|StringTokenizer|concurrent/(atomic/Atomic(Boolean|(Integer|Long|Reference)(Array)?)"
              + "|locks/Reentrant(ReadWrite)?Lock(\\$(Read|Write)Lock)?|CopyOnWriteArrayList"
              + "|ConcurrentHashMap(\\$KeySetView)?|ConcurrentSkipListMap))");
  private static final Set<String> REPLACED_IN_DEPENDENCIES =
      Set.of("java/lang/ThreadLocal", "java/lang/InheritableThreadLocal", "java/util/WeakHashMap");

  /** As with the line separator, every worker gives the answers of Unix. */
  private static final Map<String, Object> SEPARATORS =
      Map.of(
          "java/io/File.separator",
          "/",
          "java/io/File.separatorChar",
          (int) '/',
          "java/io/File.pathSeparator",
          ":",
          "java/io/File.pathSeparatorChar",
          (int) ':');

  private static final class Names extends Remapper {
    private final boolean isOwn;

    Names(boolean isOwn) {
      super(ASM9);
      this.isOwn = isOwn;
    }

    @Override
    public String map(String name) {
      if (name.equals("baton/Run") || name.equals("baton/Answer")) {
        return name.equals("baton/Run") ? OptIns.RUN : OptIns.ANSWER;
      }
      if (name.equals("baton/IndexStore") || name.equals(SOURCE_PACKAGE + "IndexNode")) {
        return name.equals("baton/IndexStore") ? PACKAGE + "IndexTree" : INDEX_NODE;
      }
      boolean isReplaced =
          name.startsWith(SOURCE_PACKAGE)
              || (name.startsWith("java/util/") && REPLACED.matcher(name).matches())
              || (!isOwn && REPLACED_IN_DEPENDENCIES.contains(name));
      return isReplaced ? PACKAGE + name.substring(name.lastIndexOf('/') + 1) : name;
    }
  }

  private Substitutes() {}

  public static boolean isOfIndexes(String name) {
    return COPIED.contains(name) || name.equals(INDEX_NODE) || name.startsWith(PACKAGE + "Index");
  }

  static ClassNode read(byte[] classFile, boolean isOwn) {
    ClassNode type = ClassFiles.parse(classFile, new Names(isOwn));
    CacheFields.markAssigned(type, isOwn);
    CacheFields.of(type, isOwn).forEach(field -> field.access |= ACC_SYNTHETIC);
    String entry = "java/util/AbstractMap$SimpleImmutableEntry";
    // The JDK's entry keeps its fields to itself, so its subclasses could not be stored.
    String parent =
        !isOwn && entry.equals(type.superName) ? PACKAGE + "FixedEntry" : type.superName;
    for (MethodNode method : type.methods) {
      method.access &= ~ACC_SYNCHRONIZED;
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call
            && (call.owner + "." + call.name).equals("java/lang/Class.desiredAssertionStatus")
            && hasAssertions(type.name, isOwn)) {
          method.instructions.insertBefore(call, new InsnNode(POP));
          method.instructions.set(call, new InsnNode(ICONST_1));
        } else if (instruction instanceof MethodInsnNode call) {
          boolean isSuperCall =
              call.getOpcode() == INVOKESPECIAL && call.owner.equals(type.superName);
          call.owner = isSuperCall ? parent : call.owner;
          redirect(call, type, method);
          if (!isOwn) {
            postponeRandomness(call);
          }
        } else if (instruction instanceof FieldInsnNode access && isLockOfAStream(access, type)) {
          eraseLock(access, method);
        } else if (!isOwn
            && instruction instanceof FieldInsnNode access
            && SEPARATORS.get(access.owner + "." + access.name) instanceof Object separator) {
          method.instructions.set(access, new LdcInsnNode(separator));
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

  /**
   * The application's own assertions are checked, as they are in its unit tests, and those of its
   * dependencies are not. Kotlin's {@code assert} asks one class of its library.
   */
  public static boolean hasAssertions(String className, boolean isOwn) {
    return isOwn || className.equals("kotlin/_Assertions");
  }

  private static void postponeRandomness(MethodInsnNode call) {
    if ((call.owner + call.name + call.desc).equals("java/util/Random<init>()V")
        && call.getPrevious().getOpcode() == DUP
        && call.getPrevious().getPrevious() instanceof TypeInsnNode made
        && made.getOpcode() == NEW) {
      made.desc = PACKAGE + "UnseededRandom";
      call.owner = made.desc;
    }
  }

  private static boolean isLockOfAStream(FieldInsnNode access, ClassNode type) {
    return access.name.equals("lock")
        && (access.owner.equals(type.name) || access.owner.equals(type.superName))
        && type.superName.matches("java/io/(Reader|Writer)")
        && type.fields.stream().noneMatch(field -> field.name.equals("lock"));
  }

  /** A read stays, and is refused, unless it begins a {@code synchronized} block. */
  private static void eraseLock(FieldInsnNode access, MethodNode method) {
    if (access.getOpcode() == PUTFIELD) {
      method.instructions.set(access, new InsnNode(POP2));
    } else if (access.getNext().getOpcode() == DUP
        && access.getNext().getNext().getOpcode() == ASTORE
        && access.getNext().getNext().getNext().getOpcode() == MONITORENTER) {
      method.instructions.remove(access);
    }
  }

  /** Whether that class's methods tell of the running request. */
  public static boolean isRequest(String owner) {
    return owner.equals("baton/Request") || owner.equals(CALLERS);
  }

  /** The substitute of this name, or null. */
  static ClassNode find(String name, Application application) {
    if (!name.startsWith(PACKAGE) && !COPIED.contains(name) && !COPIED_IF_USED.contains(name)) {
      return null;
    }
    String source =
        name.replace(INDEX_NODE, PACKAGE + "IndexNode").replace(PACKAGE, SOURCE_PACKAGE);
    try (InputStream in = Substitutes.class.getResourceAsStream("/" + source + ".class")) {
      ClassNode type = in == null ? null : read(in.readAllBytes(), false);
      if (type != null) {
        LoggingFacades.implement(type, application);
      }
      return type;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void redirect(MethodInsnNode call, ClassNode type, MethodNode method) {
    switch (call.owner + "." + call.name) {
      case "java/util/Collections.synchronizedCollection",
          "java/util/Collections.synchronizedSet",
          "java/util/Collections.synchronizedList",
          "java/util/Collections.synchronizedMap" ->
          call.owner = PACKAGE + "S" + call.name.substring(1);
      case "baton/Request.caller" -> call.owner = CALLERS;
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
      default -> LoggingFacades.redirect(call, type, method);
    }
  }

  private static MethodInsnNode requireNonNull(String message) {
    String descriptor = "(Ljava/lang/Object;" + message + ")Ljava/lang/Object;";
    return new MethodInsnNode(INVOKESTATIC, "java/util/Objects", "requireNonNull", descriptor);
  }
}
