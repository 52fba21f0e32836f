package baton.client;

import baton.Entity;
import baton.Workflow;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.io.Serializable;
import java.lang.invoke.MethodType;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** The method that a method reference names, with its target (null if static) and arguments. */
record WorkflowReference(Method method, Entity target, List<Object> arguments) {
  private record Site(Method describe, Method workflow) {}

  private static final Map<Class<?>, Site> SITES = new ConcurrentHashMap<>();

  static WorkflowReference of(Serializable reference, List<Object> given) {
    Site site = SITES.computeIfAbsent(reference.getClass(), unused -> findSite(reference));
    List<Object> arguments = new ArrayList<>(given);
    if (Modifier.isStatic(site.workflow.getModifiers())) {
      return new WorkflowReference(site.workflow, null, arguments);
    }
    boolean isBound = given.size() == site.workflow.getParameterCount();
    Object target =
        isBound ? describe(site.describe, reference).getCapturedArg(0) : arguments.remove(0);
    return new WorkflowReference(
        site.workflow, (Entity) Objects.requireNonNull(target, "target"), arguments);
  }

  Class<?> owner() {
    return target == null ? method.getDeclaringClass() : target.getClass();
  }

  JavaType parameterType(int index) {
    return resolve(method.getGenericParameterTypes()[index]);
  }

  JavaType resultType() {
    return resolve(method.getGenericReturnType());
  }

  private JavaType resolve(Type type) {
    return resolve(type, method, owner());
  }

  /** A type in that method's signature, as the owner binds it. */
  private static JavaType resolve(Type type, Method method, Class<?> owner) {
    TypeFactory types = ClientJson.MAPPER.getTypeFactory();
    JavaType declaring = types.constructType(owner).findSuperType(method.getDeclaringClass());
    return types.resolveMemberType(type, declaring.getBindings());
  }

  private static Site findSite(Serializable reference) {
    try {
      Method describe = reference.getClass().getDeclaredMethod("writeReplace");
      describe.setAccessible(true);
      SerializedLambda lambda = describe(describe, reference);
      ClassLoader loader = reference.getClass().getClassLoader();
      Class<?>[] parameters =
          MethodType.fromMethodDescriptorString(lambda.getImplMethodSignature(), loader)
              .parameterArray();
      Class<?> owner = Class.forName(lambda.getImplClass().replace('/', '.'), false, loader);
      Method method = methodNamed(owner, lambda.getImplMethodName(), parameters);
      if (!isMarkedIn(method.getDeclaringClass(), method)) {
        throw new IllegalArgumentException(method + " is not a @Workflow");
      }
      return new Site(describe, method);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("name the workflow as Class::method, not by a lambda", e);
    }
  }

  /** Whether that type or a supertype marks the method, or one that it overrides, as a workflow. */
  private static boolean isMarkedIn(Class<?> type, Method method) {
    return type != null
        && (Arrays.stream(type.getDeclaredMethods())
                .filter(each -> each.isAnnotationPresent(Workflow.class))
                .anyMatch(each -> each.equals(method) || overrides(method, each))
            || isMarkedIn(type.getSuperclass(), method)
            || Arrays.stream(type.getInterfaces()).anyMatch(each -> isMarkedIn(each, method)));
  }

  private static boolean overrides(Method method, Method inherited) {
    Object[] bound =
        Arrays.stream(inherited.getGenericParameterTypes())
            .map(type -> resolve(type, inherited, method.getDeclaringClass()).getRawClass())
            .toArray();
    return !Modifier.isStatic(method.getModifiers())
        && method.getName().equals(inherited.getName())
        && Arrays.equals(bound, method.getParameterTypes());
  }

  /**
   * Kotlin compiles a reference to a member into an adapter called {@code caller$member}, whose
   * first parameter is the receiver. A number may follow, and a lambda has "lambda" for its member.
   */
  private static Method methodNamed(Class<?> owner, String name, Class<?>[] parameters)
      throws NoSuchMethodException {
    boolean isKotlin =
        Arrays.stream(owner.getAnnotations())
            .anyMatch(each -> each.annotationType().getName().equals("kotlin.Metadata"));
    if (isKotlin && name.contains("$") && parameters.length > 0) {
      String member = name.replaceFirst("(\\$\\d+)+$", "");
      return parameters[0].getMethod(
          member.substring(member.lastIndexOf('$') + 1),
          Arrays.copyOfRange(parameters, 1, parameters.length));
    }
    return owner.getMethod(name, parameters);
  }

  private static SerializedLambda describe(Method writeReplace, Serializable reference) {
    try {
      return (SerializedLambda) writeReplace.invoke(reference);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
