/** A linked structure far deeper than any call stack is stored, and passed, all the same. */
public class Main extends Boxes {
  static final class Link {
    Link next;
    int number;
  }

  record Cons(int head, Cons tail) {}

  static class Chain extends Entity {
    Link first;

    Chain(String key) {
      super(key);
    }

    @Workflow
    public int extend(int count) {
      for (int i = 0; i < count; i++) {
        Link link = new Link();
        link.next = first;
        link.number = i;
        first = link;
      }
      int length = 0;
      for (Link at = first; at != null; at = at.next) {
        length++;
      }
      return length;
    }
  }

  @Workflow
  public static void open() {
    new Chain("c");
  }

  // > Chain/c.extend [30000]
  // > Chain/c.extend [1]
  @Workflow
  public static int passed() {
    Cons list = null;
    for (int i = 0; i < 30000; i++) {
      list = new Cons(i, list);
    }
    int sum = 0;
    for (Cons at = a().echo(list); at != null; at = at.tail()) {
      sum += at.head();
    }
    return sum;
  }
}
