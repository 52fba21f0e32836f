import baton.Entity;
import baton.Workflow;
import java.util.List;

/** Folders grow and shrink between a few bytes and 128 KB, so each is small at times and large at others. */
public class Archive {
  public static class Folder extends Entity {
    private String text = "";
    private long stamp;

    Folder(String key) {
      super(key);
    }

    long rewrite(int length, long seed) {
      stamp = 31 * stamp + seed + text.length();
      text = String.valueOf((char) ('a' + Math.floorMod(stamp, 26))).repeat(length);
      return stamp;
    }

    long touch(long seed) {
      return stamp = 31 * stamp + seed + text.length();
    }

    long stamp() {
      return stamp;
    }

    String text() {
      return text;
    }
  }

  static Folder folder(int number) {
    return Entity.find(Folder.class, "f" + number).orElseGet(() -> new Folder("f" + number));
  }

  @Workflow
  public static long resize(int number, int length) {
    return folder(number).rewrite(length, length);
  }

  @Workflow
  public static long copy(int from, int to) {
    return folder(to).rewrite(folder(from).text().length(), folder(from).stamp());
  }

  @Workflow
  public static String print(int number) {
    return folder(number).text();
  }

  @Workflow
  public static long touchAll(List<Integer> numbers) {
    long carried = 0;
    for (int number : numbers) {
      carried = folder(number).touch(carried);
    }
    return carried;
  }

  /** Each folder decides which is the next. */
  @Workflow
  public static long follow(int number, int folders) {
    long carried = number;
    for (int step = 0; step < 4; step++) {
      carried = folder(Math.floorMod(carried, folders)).touch(carried);
    }
    return carried;
  }

  @Workflow(readOnly = true)
  public static long compare(int number, int other) {
    return Entity.get(Folder.class, "f" + number).stamp() - Entity.get(Folder.class, "f" + other).stamp();
  }
}
