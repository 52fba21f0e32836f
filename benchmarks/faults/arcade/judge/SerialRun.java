import baton.Entity;
import baton.Request;
import baton.Undo;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Runs javac's classes one request at a time. Their only change is a call of Undo on entry to an
 * entity.
 */
final class SerialRun extends ClassLoader {
  static final ObjectMapper JSON = new ObjectMapper();

  private final Path classes;
  private final Map<String, Method> workflows = new HashMap<>();

  SerialRun(Path classes) throws IOException, ClassNotFoundException {
    this.classes = classes;
    try (Stream<Path> files =
        Files.find(classes, 2, (file, attributes) -> attributes.isRegularFile())) {
      for (Path file : files.toList()) {
        Class<?> type =
            loadClass(classes.relativize(file).toString().replace(".class", "").replace('/', '.'));
        for (Method method : type.getDeclaredMethods()) {
          workflows.put(type.getSimpleName() + "." + method.getName(), method);
        }
      }
    }
  }

  /**
   * Returns the reply's result or error. To save time, it can undo only a request that is said to
   * abort.
   */
  JsonNode run(JsonNode call, JsonNode reply) throws ReflectiveOperationException, IOException {
    Request.begin(
        call.get("id").asText(),
        reply.get("time").asLong(),
        reply.path("result").path("draw").asLong());
    if (reply.has("error")) {
      Undo.begin();
    }
    try {
      return JSON.readTree(JSON.writeValueAsString(invoke(call)));
    } catch (InvocationTargetException thrown) {
      return error(thrown.getCause());
    } catch (baton.NotFound missing) {
      return error(missing);
    } finally {
      Undo.rollBack();
    }
  }

  private Object invoke(JsonNode call) throws ReflectiveOperationException {
    Method method = workflows.get(call.get("class").asText() + "." + call.get("method").asText());
    Object target = call.has("key") ? argument(method.getDeclaringClass(), call.get("key")) : null;
    Object[] arguments = new Object[method.getParameterCount()];
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = argument(method.getParameterTypes()[i], call.get("args").get(i));
    }
    return method.invoke(target, arguments);
  }

  private static Object argument(Class<?> type, JsonNode json) {
    return Entity.class.isAssignableFrom(type)
        ? Entity.get(type.asSubclass(Entity.class), json.asText())
        : JSON.convertValue(json, type);
  }

  private static ObjectNode error(Throwable thrown) {
    return JSON.createObjectNode()
        .put("type", thrown.getClass().getName())
        .put("message", thrown.getMessage());
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try {
      byte[] bytes = Files.readAllBytes(classes.resolve(name.replace('.', '/') + ".class"));
      ClassModel model = ClassFile.of().parse(bytes);
      if (model.superclass().orElseThrow().asInternalName().equals("baton/Entity")) {
        bytes =
            ClassFile.of()
                .transformClass(
                    model,
                    ClassTransform.transformingMethodBodies(
                        method ->
                            !method.flags().has(AccessFlag.STATIC)
                                && !method.methodName().equalsString("<init>"),
                        new TellUndo()));
      }
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException missing) {
      throw new ClassNotFoundException(name, missing);
    }
  }

  private static final class TellUndo implements CodeTransform {
    @Override
    public void atStart(CodeBuilder code) {
      code.aload(0)
          .invokestatic(
              ClassDesc.of("baton.Undo"),
              "entered",
              MethodTypeDesc.ofDescriptor("(Ljava/lang/Object;)V"));
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      code.with(element);
    }
  }
}
