import baton.Entity;
import baton.Index;
import baton.Page;
import baton.Request;
import baton.Workflow;
import java.util.List;

/** The workflows of the benchmark of indexes and imports. */
public class Ledger {
  static final Index<Integer> POSTINGS = Index.named("postings");
  static final Index<Integer> NUMBERS = Index.named("numbers");

  @Workflow
  public static void post(int account, int number) {
    POSTINGS.of(account).add(List.of(Request.time(), number), number);
  }

  @Workflow(readOnly = true)
  public static Page<Integer> latest(int account) {
    return POSTINGS.of(account).all().reversed().page(null, 1_000);
  }

  @Workflow
  public static void fill(int from, int before) {
    for (int number = from; number < before; number++) {
      NUMBERS.add(number, -number);
    }
  }

  @Workflow(readOnly = true)
  public static Page<Integer> page(int from, int limit) {
    return NUMBERS.between(from, null).page(null, limit);
  }

  @Workflow
  public static void enrol(String key, String email, int points) {
    new Customer(key, email, points);
  }
}

class Customer extends Entity {
  private final String email;
  private int points;

  Customer(String key, String email, int points) {
    super(key);
    this.email = email;
    this.points = points;
  }

  @Workflow
  public void reward(int more) {
    points += more;
  }

  @Workflow(readOnly = true)
  public String view() {
    return email + " " + points;
  }
}
