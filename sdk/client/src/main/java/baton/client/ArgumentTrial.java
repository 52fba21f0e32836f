package baton.client;

import baton.description.Description;
import baton.description.NotAsSent;
import baton.description.Part;
import baton.description.Rebuilder;
import baton.description.ValueWalker;
import java.util.List;
import java.util.Map;

/**
 * Rebuilds a call's arguments before it is sent, to refuse a record that its constructor changes. A
 * worker checks only calls with a description, so that plain records cost it nothing.
 */
final class ArgumentTrial extends Rebuilder {
  private ArgumentTrial(ValueWalker walker) {
    super(walker);
  }

  /** The description may be null. */
  static void run(Object[] arguments, String description, ValueWalker walker) {
    ArgumentTrial trial = new ArgumentTrial(walker);
    try {
      trial.rebuild(
          trial.sourceOf(arguments),
          description == null ? null : Description.parse(description, Integer.MAX_VALUE));
    } catch (ReflectiveOperationException | RuntimeException e) {
      if (e instanceof NotAsSent refusal && refusal.isChanged()) {
        throw refusal;
      } // Otherwise only a worker can tell whether they can be made.
    }
  }

  private Source sourceOf(Object value) {
    return described -> {
      Part<Object> part = walker.partOf(value);
      List<Source> parts = part.parts().stream().map(this::sourceOf).toList();
      return part.kind().isCollection() || part.kind().isMap()
          ? Part.of(part.kind(), Object.class, Object.class, parts)
          : new Part<>(part.kind(), part.type(), part.value(), part.names(), parts);
    };
  }

  @Override
  protected Object makeObject(Class<?> type, Map<String, Object> values)
      throws ReflectiveOperationException {
    return Instantiator.withFields(type, walker.fieldsOf(type), values);
  }

  @Override
  protected boolean trustsSender() {
    return false;
  }
}
