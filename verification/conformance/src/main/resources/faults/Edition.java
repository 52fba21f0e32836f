import baton.Entity;
import baton.Workflow;

/** Added to an application, once for each release, so that results show which code ran. */
public class Edition extends Entity {
  private long marks;

  Edition(String key) {
    super(key);
  }

  @Workflow
  public static long mark(String key) {
    return markAs(key, RELEASE_NUMBER);
  }

  /** What the serial run calls instead, since it keeps one set of classes throughout. */
  @Workflow
  public static long markAs(String key, int release) {
    Edition edition = Entity.find(Edition.class, key).orElse(null);
    return (edition == null ? new Edition(key) : edition).add(release);
  }

  long add(int release) {
    marks = 31 * marks + 1 + release;
    return marks;
  }
}
