package values;

import baton.Workflow;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Arguments that add a tenth as they are made, each in another way. */
public final class Fees {
  private Fees() {}

  static long withFee(long cents) {
    return cents + cents / 10;
  }

  public static final class ByFactory {
    final long cents;

    ByFactory(long cents) {
      this.cents = cents;
    }

    public static ByFactory of(long cents) {
      return new ByFactory(withFee(cents));
    }
  }

  @Workflow
  public static long byFactory(ByFactory given) {
    return given.cents;
  }

  public static final class Built {
    private long cents;

    private void setCents(long cents) {
      this.cents = cents;
    }

    public static final class Builder {
      private long cents;

      public Builder cents(long given) {
        cents = given;
        return this;
      }

      public Built build() {
        Built made = new Built();
        made.setCents(withFee(cents));
        return made;
      }
    }
  }

  @Workflow
  public static long built(Built given) {
    return given.cents;
  }

  public static final class Copied {
    private long cents;

    public Copied() {}

    public Copied(Copied other) {
      cents = other.cents;
    }

    public static final class Builder {
      private final Copied made = new Copied();

      public Builder cents(long given) {
        made.cents = withFee(given);
        return this;
      }

      public Copied build() {
        return made;
      }
    }
  }

  @Workflow
  public static long copied(Copied given) {
    return given.cents;
  }

  public static final class Gift {
    private final long cents;
    final String note;

    Gift(long cents, String note) {
      this.cents = cents;
      this.note = note;
    }

    public static Gift of(long cents) {
      return new Gift(cents, null);
    }

    public static final class Builder {
      private Gift draft = of(0);

      public Builder cents(long given) {
        draft = new Gift(given, draft.note);
        return this;
      }

      public Builder note(String given) {
        draft = new Gift(draft.cents, given);
        return this;
      }

      public Gift build() {
        return new Gift(withFee(draft.cents), draft.note);
      }
    }
  }

  @Workflow
  public static long gift(Gift given) {
    return given.cents;
  }

  public static final class Counted {
    public long fees;
    private long cents;

    void setCents(long cents) {
      this.cents = cents;
      fees += cents / 10;
    }
  }

  public static Counted counting(long cents) {
    Counted made = new Counted();
    made.setCents(cents);
    return made;
  }

  @Workflow
  public static long counted(Counted given) {
    return given.cents + given.fees;
  }

  public static final class Renamed {
    final String payer;
    final long cents;

    public Renamed(long net, String name) {
      payer = name.strip();
      cents = withFee(net);
    }
  }

  @Workflow
  public static long renamed(Renamed given) {
    return given.cents;
  }

  public static final class Line {
    long cents;

    public Line(long cents) {
      this.cents = cents;
    }
  }

  public static final class Bill {
    final List<Line> lines;

    public Bill(List<Line> lines) {
      lines.forEach(line -> line.cents = withFee(line.cents));
      this.lines = lines;
    }
  }

  @Workflow
  public static long bill(Bill given) {
    return given.lines.getFirst().cents;
  }

  public static final class Price {
    final long cents;

    Price(long cents) {
      this.cents = cents;
    }

    public static Price of(long euros) {
      return new Price(euros * 100);
    }
  }

  public static final class PriceList {
    final Collection<String> tags;
    final Map<String, Price> prices = new TreeMap<>();
    final int[] sizes;

    public PriceList(Collection<String> tags, Map<String, Price> prices, int[] sizes) {
      this.tags = Set.copyOf(tags);
      prices.forEach((name, price) -> this.prices.put(name, new Price(price.cents)));
      this.sizes = sizes.clone();
    }
  }

  @Workflow
  public static long listed(PriceList given) {
    return given.prices.get("a").cents;
  }

  public static final class Rows {
    final Map<String, Collection<String>> seats = new TreeMap<>();

    public Rows(Map<String, Collection<String>> seats) {
      seats.forEach(
          (row, all) ->
              this.seats.put(
                  row, row.equals("set") ? Set.copyOf(all) : List.copyOf(all).reversed()));
    }
  }

  @Workflow
  public static int rows(Rows given) {
    return given.seats.size();
  }

  public static final class Note {
    private String text;

    public void setText(String text) {
      this.text = text == null ? "" : text;
    }
  }

  @Workflow
  public static boolean isUnset(Note given) {
    return given.text == null;
  }

  public static final class Choices {
    final Set<String> names;

    public Choices(Set<String> names) {
      this.names = new LinkedHashSet<>(List.copyOf(names).reversed());
    }
  }

  @Workflow
  public static String first(Choices given) {
    return given.names.iterator().next();
  }
}
