package hostel;

import baton.Entity;
import baton.Index;
import baton.Workflow;
import java.util.List;
import java.util.Optional;

/** Has an address that no other guest has. The edited code also keeps a roll, which `baton each` fills. */
public final class Guest extends Entity {
  private static final Index<Guest> BY_EMAIL = Index.named("emails");

  private String email;
  private int enrolments;

  Guest(String key) {
    super(key);
  }

  @Workflow
  public static void join(String key, String email) {
    new Guest(key).changeEmail(email);
    if (IS_EDITED) {
      Shelves.put("roll", key, "joined");
    }
  }

  @Workflow
  public void changeEmail(String next) {
    if (email != null) {
      BY_EMAIL.remove(email);
    }
    BY_EMAIL.add(next, this);
    email = next;
  }

  /** Its result and its error are the key, since the feed does not say what `baton each` called. */
  @Workflow
  public String enrol() {
    Shelves.put("roll", key(), "enrolled");
    enrolments++;
    if (key().endsWith("07")) {
      throw new IllegalStateException(key());
    }
    return key();
  }

  @Workflow(readOnly = true)
  public static Optional<Guest> withEmail(String email) {
    return BY_EMAIL.find(email);
  }

  @Workflow(readOnly = true)
  public List<String> view() {
    return List.of(email, "" + enrolments);
  }
}
