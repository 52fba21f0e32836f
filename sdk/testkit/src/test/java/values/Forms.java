package values;

import baton.Workflow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/** Values whose constructors and setters copy, reorder or fill in what they are given. */
public final class Forms {
  private static final List<String> WORDS = List.of("pear", "b", "apple", "fig", "q");

  private Forms() {}

  public record Groups(Map<String, Collection<String>> names) {
    public Groups {
      Map<String, Collection<String>> sets = new TreeMap<>();
      names.forEach((group, all) -> sets.put(group, new TreeSet<>(all)));
      names = sets;
    }
  }

  @Workflow
  public static Groups groups(Groups given) {
    return given;
  }

  public record Latest(SequencedSet<Long> ids, SequencedMap<String, Long> counts) {
    public Latest {
      ids = ids.reversed();
      counts = new LinkedHashMap<>(counts.reversed());
    }
  }

  @Workflow
  public static Latest latest(boolean hasIds) {
    return new Latest(
        new LinkedHashSet<>(hasIds ? List.of(1L, 2L) : List.of()),
        new TreeMap<>(hasIds ? Map.of() : Map.of("a", 1L, "b", 2L)));
  }

  @Workflow
  public static String shown(Latest given) {
    return given.toString();
  }

  public record Distinct(Set<String> linked, Collection<String> view, List<String> sorted) {
    public Distinct {
      linked = new LinkedHashSet<>(new HashSet<>(linked));
      view = Collections.unmodifiableCollection(new HashSet<>(view));
      sorted = new ArrayList<>(new TreeSet<>(sorted));
    }
  }

  @Workflow
  public static Distinct distinct() {
    Distinct words = new Distinct(new LinkedHashSet<>(WORDS), WORDS, WORDS);
    words.sorted.add("a");
    return words;
  }

  public static final class Headers {
    final Map<String, String> values = new LinkedHashMap<>();

    public Headers(Map<String, String> values) {
      if (values.containsKey("latest")) {
        this.values.putAll(new LinkedHashMap<>(values).reversed());
      } else {
        new HashSet<>(WORDS).forEach(name -> this.values.put(name, ""));
        this.values.putAll(values);
      }
    }
  }

  @Workflow
  public static int headers(Headers given) {
    return given.values.size();
  }

  public static final class Table {
    private static final Set<String> KINDS = new LinkedHashSet<>(List.of("x", "y"));

    public final Set<String> columns = new LinkedHashSet<>(List.of("name", "price"));
    public final Set<String> kinds = KINDS;
  }

  @Workflow
  public static List<String> columns(Table given) {
    return List.copyOf(given.columns);
  }

  public static final class Patch {
    private int size;
    private String note;
    private boolean clearsNote;

    public void setSize(int size) {
      this.size = size <= 0 ? 20 : size;
    }

    public void setNote(String note) {
      this.note = note;
      clearsNote = note == null;
    }
  }

  @Workflow
  public static String patch(Patch given) {
    return given.size + " " + given.note + " " + given.clearsNote;
  }

  public static final class Query {
    private final String text;
    private final String sort;

    private Query(Builder builder) {
      text = builder.text;
      sort = builder.sort;
    }

    public static final class Builder {
      private String text;
      private String sort = "name";

      public Builder text(String text) {
        this.text = text == null ? "" : text;
        return this;
      }

      public Builder sort(String sort) {
        this.sort = sort;
        return this;
      }

      public Query build() {
        return new Query(this);
      }
    }
  }

  @Workflow
  public static String query(Query given) {
    return given.text + " " + given.sort;
  }

  public static final class Visits {
    final Set<Long> ids;

    public Visits(Set<Long> ids) {
      this.ids = new LinkedHashSet<>(List.copyOf(ids).reversed());
    }
  }

  @Workflow
  public static long lastVisit(Visits given) {
    return given.ids.iterator().next();
  }

  public static final class Post {
    final String title;
    final List<String> tags;

    public Post(String title) {
      this.title = title;
      tags = null;
    }

    public Post(String title, List<String> tags) {
      this.title = title;
      this.tags = tags == null ? List.of() : tags;
    }
  }

  @Workflow
  public static String title(Post given) {
    return given.title;
  }

  public static final class Address {
    private String country = "US";
    private String state;
    private boolean isChosen;

    public void setCountry(String country) {
      this.country = country;
      state = null;
      isChosen = true;
    }

    public void setState(String state) {
      this.state = state;
    }
  }

  @Workflow
  public static String address(Address given) {
    return given.country + " " + given.state + " " + given.isChosen;
  }

  public static final class Stage {
    public static final Stage OPEN = new Stage("open");

    private String code;

    private Stage(String code) {
      this.code = code;
    }

    public static Stage of(String code) {
      return OPEN.code.equals(code) ? OPEN : null;
    }
  }

  @Workflow
  public static Stage stage() {
    return Stage.OPEN;
  }

  public record Fixed(List<String> words) {
    public Fixed {
      words = List.copyOf(new HashSet<>(words));
    }
  }

  @Workflow
  public static Fixed fixed() {
    return new Fixed(WORDS);
  }

  public static final class OpenBasket {
    public final List<String> lines;

    public OpenBasket(List<String> lines) {
      this.lines = new ArrayList<>(lines);
    }
  }

  @Workflow
  public static int addToOpen(List<String> lines, OpenBasket basket) {
    lines.add("b");
    return basket.lines.size();
  }

  public static final class ClosedBasket {
    private final List<String> lines;

    public ClosedBasket(List<String> lines) {
      this.lines = new ArrayList<>(lines);
    }

    public List<String> lines() {
      return lines;
    }
  }

  @Workflow
  public static int addToClosed(ClosedBasket basket, List<String> lines) {
    lines.add("b");
    return basket.lines.size();
  }

  public static final class Role {
    public static final Role OWNER = new Role(8, true);
    private static final Role GUEST = new Role(0);
    private static final Role ROOT = new Role(9, true);

    private final int rank;

    public Role(int rank) {
      this(rank, false);
    }

    private Role(int rank, boolean isTrusted) {
      if (rank > 5 && !isTrusted) {
        throw new IllegalArgumentException("a rank is from 0 to 5");
      }
      this.rank = rank;
    }

    public static Role guest() {
      return GUEST;
    }

    public static Role root() {
      return ROOT;
    }
  }

  @Workflow
  public static String roleName(Role role) {
    return role == Role.OWNER ? "owner" : role == Role.GUEST ? "guest" : "rank " + role.rank;
  }

  public static final class Payment {
    private transient String currency;

    public void setCurrency(String currency) {
      this.currency = currency;
    }

    public String getCurrency() {
      if (currency == null) {
        currency = "USD";
      }
      return currency;
    }
  }

  @Workflow
  public static String currency(Payment payment) {
    return payment.getCurrency();
  }

  @Workflow
  public static Payment payment(String currency) {
    Payment payment = new Payment();
    payment.setCurrency(currency);
    return payment;
  }

  @Workflow
  public static LongSupplier quote(long seats) {
    long total = seats * 350;
    return new LongSupplier() {
      @Override
      public long getAsLong() {
        return total;
      }
    };
  }
}
