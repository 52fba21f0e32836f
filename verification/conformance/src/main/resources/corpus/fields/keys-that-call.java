/** Decoding a table or a tree must not ask other entities again, and changes no order. */
public class Main extends Boxes {
  static class Player extends Entity implements Comparable<Player> {
    final int rank;

    Player(String key, int rank) {
      super(key);
      this.rank = rank;
    }

    public int compareTo(Player other) {
      return Integer.compare(rank, other.rank);
    }
  }

  static final class Task {
    final String name;
    int priority;

    Task(String name, int priority) {
      this.name = name;
      this.priority = priority;
    }
  }

  static class League extends Entity {
    final TreeSet<Player> players = new TreeSet<>();
    final PriorityQueue<Player> waiting = new PriorityQueue<>();
    final TreeMap<Player, Integer> byKey = new TreeMap<>(Comparator.comparing(Entity::key));
    final Map<Player, List<Player>> rivals = new HashMap<>();
    final PriorityQueue<Task> tasks = new PriorityQueue<>((x, y) -> x.priority - y.priority);

    League(String key) {
      super(key);
    }

    @Workflow
    public String join(int rank, boolean fails) {
      Player player = new Player(Request.id(), rank);
      rivals.put(player, new ArrayList<>(players.headSet(player)));
      players.add(player);
      waiting.add(player);
      byKey.put(player, rank);
      a().failIf(fails);
      return players + " " + waiting.peek() + rivals.get(players.last());
    }

    @Workflow
    public String changesAQueuedTask(int priority) {
      tasks.add(new Task(Request.id(), priority));
      tasks.peek().priority += 10;
      return tasks.peek().name;
    }
  }

  @Workflow
  public static void open() {
    new League("l");
  }
  // > League/l.join [5, false]
  // > League/l.join [2, false]
  // > aborts League/l.join [1, true]
  // > League/l.join [7, false]
  // > League/l.changesAQueuedTask [3]
  // > League/l.changesAQueuedTask [20]
  // > League/l.changesAQueuedTask [15]
  // > League/l.changesAQueuedTask [30]
}
