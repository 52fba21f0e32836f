import baton.Entity;
import baton.Index;
import baton.Page;
import baton.Request;
import baton.Workflow;
import java.util.List;

/** Requests that race for unique keys, and that split and empty the nodes which others are reading. */
public class Registry {
  record Entry(int number, Clerk clerk) {}

  static final Index<Entry> ENTRIES = Index.named("entries");
  static final Index<Clerk> NAMES = Index.named("names");
  static final Index<Integer> QUEUE = Index.named("queue");

  @Workflow
  public static Clerk hire(String clerk, int name) {
    Clerk hired = new Clerk(clerk);
    NAMES.add("name " + name, hired);
    return hired;
  }

  @Workflow
  public static boolean retire(int name) {
    return NAMES.remove("name " + name);
  }

  /** Its keys depend on a clerk, who depends on an index, so no guess can find them. */
  @Workflow
  public static int file(int name, int group, int count, int step) {
    Clerk clerk = NAMES.find("name " + name).orElseThrow();
    int first = clerk.draw(count);
    for (int number = first; number < first + count; number++) {
      ENTRIES.of(group).put(number * step % 1_009, new Entry(number, clerk));
    }
    return first;
  }

  @Workflow
  public static List<Entry> shred(int group, int from, int limit, boolean fails) {
    List<Entry> taken = ENTRIES.of(group).between(from, null).take(limit);
    if (fails) {
      throw new IllegalStateException(taken.size() + " were taken");
    }
    return taken;
  }

  @Workflow(readOnly = true)
  public static Page<Entry> browse(int group, int before, int limit) {
    Index.Range<Entry> range = ENTRIES.of(group).between(null, before).reversed();
    return range.page(range.page(null, limit).next(), 5);
  }

  @Workflow
  public static void enqueue(int count) {
    for (int number = 0; number < count; number++) {
      QUEUE.add(List.of(Request.time(), Request.id(), number), number);
    }
  }

  @Workflow
  public static int serve(int limit) {
    return QUEUE.all().take(limit).hashCode();
  }
}

class Clerk extends Entity {
  private int drawn;

  Clerk(String key) {
    super(key);
  }

  int draw(int count) {
    return (drawn += count) - count;
  }
}
