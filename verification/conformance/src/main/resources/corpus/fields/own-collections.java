/** An application's subclass of a JDK collection, such as the usual cache of recent entries. */
public class Main extends Boxes {
  static final class Recent extends LinkedHashMap<String, Integer> {
    int evicted;

    Recent() {
      super(8, 0.75f, true);
    }

    @Override
    protected boolean removeEldestEntry(Map.Entry<String, Integer> eldest) {
      if (size() <= 2) {
        return false;
      }
      evicted++;
      return true;
    }
  }

  static final class Tally extends ArrayList<Integer> {
    int added;

    @Override
    public boolean add(Integer number) {
      added++;
      return super.add(number);
    }
  }

  static class Cache extends Entity {
    final Recent recent = new Recent();
    final Tally tally = new Tally();

    Cache(String key) {
      super(key);
    }

    @Workflow
    public String use(String key) {
      tally.add(recent.merge(key, a().tick(), Integer::sum));
      return recent + " " + recent.evicted + tally + tally.added;
    }
  }

  @Workflow
  public static void open() {
    new Cache("c");
  }
  // > Cache/c.use ["x"]
  // > Cache/c.use ["y"]
  // > Cache/c.use ["x"]
  // > Cache/c.use ["z"]
}
