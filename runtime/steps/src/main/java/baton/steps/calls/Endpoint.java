package baton.steps.calls;

import baton.Workflow;
import baton.abi.EntityType;
import baton.abi.Unsigned;
import baton.steps.bytes.ByteWriter;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A workflow as clients see it. An inherited method is an endpoint of each class that has it. */
public final class Endpoint {
  /** A generic class may mention ever larger types, so a search through fields needs an end. */
  private static final int MAX_SHAPES_SEARCHED = 500;

  private final int number;
  private final Class<?> owner;
  private final Method method;
  private final EntityType targetType;
  private final Shape result;
  private final boolean isInternal;
  private final boolean isHidden;
  private final boolean isReadOnly;
  private final boolean isSignedIn;
  private final String nameOfRead;
  private volatile Boolean runsConstructors;
  private volatile String form;

  final Member[] parameters;

  /** Its name in the log: "Checkout.pick/4" if it is static, else "Order#cancel/0". */
  final String signature;

  /** The signature as it stands in a call's bytes. */
  final byte[] encodedSignature;

  Endpoint(int number, Class<?> owner, Method method, Shapes shapes) {
    this.number = number;
    this.owner = owner;
    this.method = method;
    isInternal = HiddenMembers.isWorkflow(method.getName());
    isHidden = isInternal || HiddenMembers.isRunRoute(method.getName());
    isReadOnly =
        method.getAnnotation(Workflow.class) instanceof Workflow marked && marked.readOnly();
    isSignedIn =
        method.getAnnotation(Workflow.class) instanceof Workflow marked && marked.signedIn();
    signature = signature(owner, method);
    nameOfRead = CallBytes.nameOfRead(signature);
    encodedSignature = new ByteWriter().writeString(signature).toByteArray();
    targetType = isStatic() ? null : shapes.entityClass(owner.getSimpleName()).type();
    result =
        shapes.asMarked(
            shapes.resolve(method.getGenericReturnType(), shapes.of(owner)),
            method,
            Unsigned.VALUE);
    Parameter[] declared = method.getParameters();
    parameters = new Member[declared.length];
    for (int i = 0; i < declared.length; i++) {
      Shape shape = shapes.resolve(declared[i].getParameterizedType(), shapes.of(owner));
      parameters[i] =
          new Member(declared[i].getName(), shapes.asMarked(shape, method, i), null, i, i == 0);
    }
  }

  /** The same workflow, but with arguments that are read as those of {@code form} are. */
  Endpoint(Endpoint workflow, Endpoint form) {
    number = workflow.number;
    owner = workflow.owner;
    method = workflow.method;
    isInternal = workflow.isInternal;
    isHidden = workflow.isHidden;
    isReadOnly = workflow.isReadOnly;
    isSignedIn = workflow.isSignedIn;
    signature = workflow.signature;
    nameOfRead = workflow.nameOfRead;
    encodedSignature = workflow.encodedSignature;
    targetType = workflow.targetType;
    result = workflow.result;
    parameters = form.parameters;
  }

  static String signature(Class<?> owner, Method method) {
    String joint = Modifier.isStatic(method.getModifiers()) ? "." : "#";
    return owner.getSimpleName() + joint + method.getName() + "/" + method.getParameterCount();
  }

  /** Its index in {@link Catalogue#endpoints}, which means something only within one program. */
  public int number() {
    return number;
  }

  /** The class that clients name. The method may be declared in one of its supertypes. */
  public Class<?> owner() {
    return owner;
  }

  public Method method() {
    return method;
  }

  public boolean isStatic() {
    return Modifier.isStatic(method.getModifiers());
  }

  /** Whether it serves an {@link InternalCall}, and so is hidden from clients. */
  public boolean isInternal() {
    return isInternal;
  }

  /** Whether the compiler added it, so that no client can name it. */
  public boolean isHidden() {
    return isHidden;
  }

  /** See {@link CallBytes#nameOfRead(byte[])}. */
  public String nameOfRead() {
    return nameOfRead;
  }

  public boolean isReadOnly() {
    return isReadOnly;
  }

  /** Whether signed-in users may call it. */
  public boolean isSignedIn() {
    return isSignedIn;
  }

  /** Equal in two versions only if they take the same JSON, and mean the same by its bytes. */
  String form() {
    if (form == null) {
      form = CallForm.of(this);
    }
    return form;
  }

  /** Null if the workflow is static. */
  public EntityType targetType() {
    return targetType;
  }

  public List<Member> parameters() {
    return List.of(parameters);
  }

  public Shape result() {
    return result;
  }

  /** The application's constructors that building the arguments may run. */
  public List<Constructor<?>> constructors() {
    return reached().stream()
        .filter(shape -> shape.form == JsonKind.RECORD || shape.form == JsonKind.PLAIN)
        .flatMap(shape -> shape.declaredConstructor().stream())
        .distinct()
        .toList();
  }

  /** Whether the arguments may hold more than the client sent. */
  public boolean runsConstructors() {
    if (runsConstructors == null) {
      runsConstructors =
          !constructors().isEmpty()
              || reached().stream().anyMatch(shape -> shape.plainClass() != null);
    }
    return runsConstructors;
  }

  private Set<Shape> reached() {
    Set<Shape> reached = new LinkedHashSet<>();
    Arrays.stream(parameters).forEach(parameter -> reach(parameter.shape(), reached));
    return reached;
  }

  private static void reach(Shape shape, Set<Shape> reached) {
    if (reached.size() < MAX_SHAPES_SEARCHED && reached.add(shape)) {
      switch (shape.form) {
        case RECORD, PLAIN -> shape.fields().forEach(field -> reach(field.shape(), reached));
        case OPTIONAL, ARRAY, COLLECTION, MAP -> reach(shape.element(), reached);
        case SEALED -> shape.variants().values().forEach(variant -> reach(variant, reached));
        default -> {}
      }
    }
  }

  /**
   * The JSON form of what the workflow returned, in UTF-8, and then any {@link ResultDetails}.
   *
   * @throws ResultTooLarge if it is over {@code maxBytes}, or has a cycle
   */
  public byte[] resultJson(Object value, int maxBytes) {
    return resultJson(value, maxBytes, new byte[160]);
  }

  /** The same, written first into the caller's buffer as far as that has room. */
  public byte[] resultJson(Object value, int maxBytes, byte[] scratch) {
    return ResultWriter.toReplyBody(value, result, !isHidden, maxBytes, scratch);
  }

  @Override
  public String toString() {
    return Arrays.stream(parameters)
        .map(parameter -> parameter.shape() + " " + parameter.name())
        .collect(
            Collectors.joining(", ", owner.getSimpleName() + "." + method.getName() + "(", ")"));
  }
}
