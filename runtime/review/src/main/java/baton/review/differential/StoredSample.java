package baton.review.differential;

import baton.review.differential.ScratchHost.EntityName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The largest few entities of each class among those that it is offered. They have most keys. */
public final class StoredSample {
  private static final int FORMS_OF_A_CLASS = 8;
  private static final int MAX_FORMS = 200;
  private static final int MAX_BYTES = 16 << 20;

  private record Form(EntityName name, byte[] bytes) {}

  private static final Comparator<Form> LARGEST_FIRST =
      Comparator.<Form>comparingInt(form -> -form.bytes.length)
          .thenComparing(form -> form.name.key());

  private final Map<String, List<Form>> byType = new TreeMap<>();

  StoredSample() {}

  /** Of two forms of one entity, offer the later first. */
  public void offer(String typeName, String key, byte[] state) {
    List<Form> forms = byType.computeIfAbsent(typeName, _ -> new ArrayList<>());
    if (state.length <= ScratchHost.MAX_STATE_BYTES
        && forms.stream().noneMatch(form -> form.name.key().equals(key))) {
      forms.add(new Form(new EntityName(typeName, key), state));
      forms.sort(LARGEST_FIRST);
      if (forms.size() > FORMS_OF_A_CLASS) {
        forms.removeLast();
      }
    }
  }

  /** The largest of each class, then the second of each, and so on while there is room. */
  Map<EntityName, byte[]> state() {
    Map<EntityName, byte[]> state = new LinkedHashMap<>();
    long bytes = 0;
    for (int rank = 0; rank < FORMS_OF_A_CLASS; rank++) {
      for (List<Form> forms : byType.values()) {
        if (rank < forms.size() && state.size() < MAX_FORMS && bytes < MAX_BYTES) {
          state.put(forms.get(rank).name, forms.get(rank).bytes);
          bytes += forms.get(rank).bytes.length;
        }
      }
    }
    return state;
  }
}
