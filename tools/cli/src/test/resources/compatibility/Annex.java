import baton.*;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.*;

/** What the kept files hold beside {@code Library} from 0.3.0 on: runs, indexes and keyed effects. */
public class Annex {
  public record Card(String title, LocalDate bought) {}

  static final Index<Card> CARDS = Index.named("cards");
  static final Index<Library.Member> READERS = Index.named("readers");

  @Workflow
  public static void file(int from, int before) {
    for (int i = from; i < before; i++) CARDS.add(i, new Card("title " + i, LocalDate.ofEpochDay(i)));
  }

  @Workflow public static boolean discard(int number) { return CARDS.remove(number); }

  @Workflow
  public static void enrol(String town, String member) {
    READERS.of(town).add(List.of(member.length(), member), Entity.get(Library.Member.class, member));
  }

  @Workflow
  public static List<Card> cards() { return CARDS.all().page(null, 1_000).values(); }

  @Workflow
  public static Page<Library.Member> readers(String town, String cursor) {
    return READERS.of(town).all().page(cursor, 1);
  }

  public static class Purchase extends Run<String> {
    public record Quote(String title) implements Effect<String> {
      public String idempotencyKey() { return "quote-" + title; }
    }

    private String approver;

    Purchase(String key) { super(key); }

    @Workflow public static void begin(String key) { new Purchase(key).start(); }
    @Workflow public void approve(String name) { approver = name; }

    /** The key chooses the wait. */
    @Override
    protected String run() {
      List<String> notes = new ArrayList<>(List.of("begun"));
      switch (key()) {
        case "asleep" -> sleep("sleep", Duration.ofDays(365_000));
        case "asking" -> notes.add(await("quote", ask(new Quote(key()))));
        case "unapproved" -> {
          await("approval", Instant.parse("2999-01-01T00:00:00Z"), () -> approver != null);
          notes.add(approver);
        }
        default -> {}
      }
      return String.join(", ", notes);
    }
  }
}
