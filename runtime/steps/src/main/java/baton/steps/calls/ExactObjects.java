package baton.steps.calls;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Makes the plain objects of an exact call: one whose JSON has the fields of objects that exist in
 * the client. Each field must end as it was given. The class's constructor, builder or setters have
 * run once already, and give another value the second time if they escape, scale or count.
 */
public final class ExactObjects {
  private record Given(Field field, Fingerprints.Fingerprint fingerprint) {}

  private record Made(Object object, List<Given> fields) {}

  /** Taken before each maker runs, since that may change its arguments in place. */
  private final Fingerprints asGiven = new Fingerprints();

  private final List<Made> made = new ArrayList<>();

  /** As {@link PlainClass#make}. */
  public Object make(PlainClass type, SequencedMap<String, Object> values)
      throws ReflectiveOperationException {
    List<Given> fields = new ArrayList<>();
    for (Map.Entry<String, Object> each : values.entrySet()) {
      Field field = type.fieldNamed(each.getKey());
      if (!Modifier.isTransient(field.getModifiers())) {
        fields.add(new Given(field, asGiven.of(each.getValue())));
      }
    }
    Object object = type.make(values, true);
    if (object != null) {
      made.add(new Made(object, fields));
    }
    return object;
  }

  /**
   * Must follow the last argument, since an object's maker may also change the objects within it.
   *
   * @throws InvocationTargetException with what the request must abort with
   */
  public void requireAsGiven() throws ReflectiveOperationException {
    Fingerprints asKept = new Fingerprints(asGiven);
    for (Made each : made) {
      for (Given given : each.fields) {
        if (!asKept.of(given.field.get(each.object)).matches(given.fingerprint)) {
          throw new InvocationTargetException(
              new IllegalArgumentException(
                  "making a %s again from its fields changes '%s', so move that work to a method of its own"
                      .formatted(each.object.getClass().getSimpleName(), given.field.getName())));
        }
      }
    }
  }
}
