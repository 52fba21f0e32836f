import baton.*;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.*;

/** The application in the kept logs and backups. The first deploy lacks the marked lines. */
public class Library extends Entity {
  boolean open;
  int loans;
  final List<String> notices = new ArrayList<>();
  String motto = "read on"; // second deploy

  Library(String key) { super(key); }

  static Library main() { return Entity.get(Library.class, "main"); }

  @Workflow public static void found() { new Library("main"); }
  @Workflow public void open() { open = true; }
  @Workflow public int loans() { return loans; }
  @Workflow public List<String> notices() { return new ArrayList<>(notices); }
  @Workflow public String motto() { return motto; } // second deploy

  int countLoan() { return ++loans; }

  void post(String notice) {
    if (!open) throw new IllegalStateException("closed");
    notices.add(notice);
  }

  @Workflow
  public static int lend(String member, String title, int work) {
    int number = main().countLoan();
    Entity.get(Member.class, member).take(title, work);
    return number;
  }

  public enum Format { PAPER, AUDIO }

  public record Loan(String title, Format format, LocalDate due) {}

  public static class Member extends Entity {
    final Library library = main();
    final List<Loan> loans = new ArrayList<>();
    final Map<String, Integer> lengths = new HashMap<>();
    final TreeMap<String, BigDecimal> fees = new TreeMap<>(Comparator.reverseOrder());
    final Set<Format> formats = EnumSet.noneOf(Format.class);
    final Deque<String> recent = new ArrayDeque<>();
    final long[] totals = new long[2];

    Member(String key) { super(key); }

    @Workflow public static void join(String key) { new Member(key); }

    void take(String title, int work) {
      if (title.isEmpty()) throw new IllegalArgumentException("no title");
      Format format = title.length() % 2 == 0 ? Format.PAPER : Format.AUDIO;
      loans.add(new Loan(title, format, LocalDate.of(2030, 1, 1).plusDays(title.length())));
      lengths.put(title, title.length());
      fees.merge(title, new BigDecimal("1.50"), BigDecimal::add);
      formats.add(format);
      recent.addFirst(title);
      totals[0]++;
      for (int i = 0; i < work; i++) totals[1] += i % 3;
    }

    @Workflow
    public String describe() {
      return List.of(library.key(), loans, new TreeMap<>(lengths), fees, formats, recent, Arrays.toString(totals)).toString();
    }
  }

  public static class Reminder extends Entity implements Timed, Sender, Deletable {
    public record Letter(Reminder of, int copies) implements Effect<String> {
      public void onAnswer(String answer) { of.answers.add(answer); }
    }

    final List<String> answers = new ArrayList<>();

    Reminder(String key) { super(key); }

    @Workflow public static void create(String key) { new Reminder(key); }
    @Workflow public void schedule(String due) { wakeAt(Instant.parse(due)); }
    @Workflow public void write(int copies) { send(new Letter(this, copies)); }
    @Workflow public List<String> answers() { return new ArrayList<>(answers); }
    @Workflow public void remove() { delete(); }

    /** Aborts until the library opens, so a timer can be long overdue and still pending. */
    public void wake() { main().post(key()); }
  }
}
