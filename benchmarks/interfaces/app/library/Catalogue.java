package library;

import baton.Entity;
import baton.Workflow;
import java.util.HashMap;
import java.util.Map;

/** One large entity. */
public class Catalogue extends Entity {
  private final Map<String, Long> copies = new HashMap<>();

  Catalogue(String key, int titles) {
    super(key);
    for (long title = 0; title < titles; title++) {
      copies.put("title " + title, title);
    }
  }

  @Workflow
  public static Catalogue open(String key, int titles) {
    return new Catalogue(key, titles);
  }

  @Workflow
  public long acquire(int title) {
    return copies.merge("title " + title, 1L, Long::sum);
  }
}
