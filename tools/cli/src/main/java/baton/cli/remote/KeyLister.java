package baton.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** Asks for the keys of one class, a page at a time. */
final class KeyLister {
  /** A large page costs a worker hardly more than a small one. */
  private static final int PAGE_KEYS = 100_000;

  private final AdminClient admin;
  private final String className;
  private String cursor = "";

  KeyLister(AdminClient admin, String className) {
    this.admin = admin;
    this.className = className;
  }

  boolean hasMore() {
    return cursor != null;
  }

  /** It may be empty although there are more. */
  List<String> next(long limit) throws InterruptedException {
    String path =
        "/v1/admin/entities/%s?limit=%d&cursor=%s"
            .formatted(AdminClient.encode(className), Math.min(limit, PAGE_KEYS), cursor);
    JsonNode page = ArgumentText.read(admin.get(path));
    cursor = page.path("cursor").textValue();
    List<String> keys = new ArrayList<>();
    page.path("keys").forEach(key -> keys.add(key.asText()));
    return keys;
  }
}
