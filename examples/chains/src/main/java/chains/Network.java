package chains;

import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Opens depots and reads their books. */
public final class Network {
  private Network() {}

  /** Opens depots {@code from} up to but not including {@code to}, at 20 to 29 cents a kilo. */
  @Workflow
  public static void open(String prefix, int from, int to) {
    for (int number = from; number < to; number++) {
      new Depot(prefix + number, 20 + number % 10);
    }
  }

  @Workflow
  public static List<Depot.Books> books(List<Depot> depots) {
    List<Depot.Books> books = new ArrayList<>();
    for (Depot depot : depots) {
      books.add(depot.books());
    }
    return books;
  }
}
