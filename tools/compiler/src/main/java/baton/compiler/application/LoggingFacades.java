package baton.compiler.application;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import baton.abi.run.Refusals;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Binds SLF4J, Log4j's API and Commons Logging to a request's log. Their loggers have up to
 * hundreds of methods, which vary with the version. So the methods of a substitute logger are
 * generated from the interface that is on the application's class path.
 */
final class LoggingFacades {
  private record Facade(String factoryMethod, String logger, String substitute) {}

  private static final List<Facade> FACADES =
      List.of(
          new Facade(
              "org/slf4j/LoggerFactory.getLogger",
              "org/slf4j/Logger",
              Substitutes.PACKAGE + "Slf4jLogger"),
          new Facade(
              "org/apache/logging/log4j/LogManager.getLogger",
              "org/apache/logging/log4j/Logger",
              Substitutes.PACKAGE + "Log4jLogger"),
          new Facade(
              "org/apache/commons/logging/LogFactory.getLog",
              "org/apache/commons/logging/Log",
              Substitutes.PACKAGE + "CommonsLog"));

  /** Perhaps a marker, then a message, then its arguments or an exception. */
  private static final Pattern WRITES =
      Pattern.compile(
          "\\((L[^;]*/Marker;)?Ljava/lang/(String|CharSequence|Object);(\\[?Ljava/lang/(Object|Throwable);)*\\)V");

  private static final Type OBJECT = Type.getType(Object.class);

  private LoggingFacades() {}

  /** Does nothing unless the call asks for a logger by name, by class or for its own class. */
  static void redirect(MethodInsnNode call, ClassNode caller, MethodNode method) {
    for (Facade facade : FACADES) {
      if (facade.factoryMethod.equals(call.owner + "." + call.name)
          && call.desc.matches("\\((Ljava/lang/(String|Class);)?\\).*")) {
        if (call.desc.startsWith("()")) {
          method.instructions.insertBefore(call, new LdcInsnNode(Type.getObjectType(caller.name)));
          method.maxStack++;
          call.desc = "(Ljava/lang/Class;" + call.desc.substring(1);
        }
        call.owner = facade.substitute;
        call.desc = call.desc.replace(facade.logger, facade.substitute);
      }
    }
  }

  /** Does nothing unless the class is one of the substitutes. */
  static void implement(ClassNode type, Application application) {
    for (Facade facade : FACADES) {
      if (type.name.equals(facade.substitute)
          && application.find(facade.logger) instanceof ClassNode logger) {
        type.interfaces.add(facade.logger);
        logger.methods.stream()
            .filter(method -> (method.access & ACC_ABSTRACT) != 0 && !method.name.equals("getName"))
            .forEach(method -> type.methods.add(implementation(type, method)));
      }
    }
  }

  private static MethodNode implementation(ClassNode type, MethodNode declared) {
    MethodNode method = new MethodNode(ACC_PUBLIC, declared.name, declared.desc, null, null);
    GeneratorAdapter code = new GeneratorAdapter(method, ACC_PUBLIC, method.name, method.desc);
    String level = method.name.replaceAll("^is|Enabled$", "").toUpperCase(Locale.ROOT);
    boolean isOn = level.matches("INFO|WARN|ERROR|FATAL");
    boolean isOff = level.matches("DEBUG|TRACE");
    Matcher shape = WRITES.matcher(method.desc);
    if (method.name.startsWith("is") && (isOn || isOff)) {
      code.push(isOn);
      code.returnValue();
    } else if (isOff) {
      code.returnValue();
    } else if (isOn && shape.matches()) {
      code.loadThis();
      code.push(level.equals("FATAL") ? "ERROR" : level);
      loadMessage(code, shape.group(1) == null ? 0 : 1, shape.group(2).equals("String"));
      String descriptor = "(Ljava/lang/String;Ljava/lang/String;[Ljava/lang/Object;)V";
      code.visitMethodInsn(INVOKEVIRTUAL, type.name, "write", descriptor, false);
      code.returnValue();
    } else {
      code.push("this form of a logger's " + method.name + " is not supported");
      String descriptor = "(Ljava/lang/String;)Lbaton/Abort;";
      code.visitMethodInsn(
          INVOKESTATIC, Type.getInternalName(Refusals.class), "unsupported", descriptor, false);
      code.throwException();
    }
    code.visitMaxs(7, Type.getArgumentsAndReturnSizes(method.desc) >> 2);
    return method;
  }

  /** Loads a format and an array of its arguments. */
  private static void loadMessage(GeneratorAdapter code, int message, boolean isFormat) {
    Type[] parameters = code.getArgumentTypes();
    int first = isFormat ? message + 1 : message;
    if (isFormat) {
      code.loadArg(message);
    } else {
      code.push("{}");
    }
    if (first < parameters.length && parameters[first].getSort() == Type.ARRAY) {
      code.loadArg(first);
      return;
    }
    code.push(parameters.length - first);
    code.newArray(OBJECT);
    for (int i = first; i < parameters.length; i++) {
      code.dup();
      code.push(i - first);
      code.loadArg(i);
      code.arrayStore(OBJECT);
    }
  }
}
