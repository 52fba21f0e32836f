package baton.steps.calls;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/** Describes all that decides how a workflow's JSON is read, so that versions can be compared. */
final class CallForm {
  /** A generic class may mention ever larger types, so the search needs an end. */
  private static final int MAX_SHAPES = 2_000;

  private final StringBuilder text = new StringBuilder();
  private final Set<Shape> seen = new HashSet<>();
  private final Deque<Shape> open = new ArrayDeque<>();

  private CallForm() {}

  static String of(Endpoint endpoint) {
    CallForm form = new CallForm();
    form.text.append(endpoint.isReadOnly()).append(endpoint.result().shapes.compiler);
    form.text.append(endpoint.isSignedIn());
    endpoint.parameters().forEach(each -> form.add(each.name(), each.shape()));
    while (!form.open.isEmpty()) {
      form.addParts(form.open.remove());
    }
    return form.text.toString();
  }

  private void add(String name, Shape shape) {
    text.append(' ').append(name).append(':').append(shape);
    if (seen.size() < MAX_SHAPES && seen.add(shape)) {
      open.add(shape);
    }
  }

  private void addParts(Shape shape) {
    text.append(';').append(shape.form());
    switch (shape.form()) {
      case RECORD, PLAIN -> shape.fields().forEach(each -> add(each.name(), each.shape()));
      case OPTIONAL, ARRAY, COLLECTION -> add("", shape.element());
      case MAP -> {
        add("", shape.key());
        add("", shape.element());
      }
      case ENUM -> text.append(shape.constants());
      case SEALED -> shape.variants().forEach(this::add);
      default -> {}
    }
  }
}
