package baton.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** An argument is refused if a worker would change it, as by adding a fee again. */
class MakersTest {
  static final class Made {
    final long cents;

    Made(long cents) {
      this.cents = cents;
    }

    public static Made of(long cents) {
      return new Made(cents + cents / 10);
    }
  }

  static final class Built {
    final long cents;

    private Built(long cents) {
      this.cents = cents;
    }

    static final class Builder {
      private long cents;

      Builder cents(long given) {
        cents = given;
        return this;
      }

      Built build() {
        return new Built(cents + cents / 10);
      }
    }
  }

  @Test
  void aFactoryOrABuilderIsRefusedOnlyIfItWouldChangeTheValue() {
    assertThat(payments(5)).allSatisfy(each -> assertThat(jsonOf(each)).isEqualTo("{\"cents\":5}"));
    assertThat(payments(1000))
        .allSatisfy(
            each -> assertThatThrownBy(() -> jsonOf(each)).hasMessageContaining("changes 'cents'"));
  }

  static final class Price {
    final long cents;

    Price(long cents) {
      this.cents = cents;
    }

    public static Price of(long euros) {
      return new Price(euros * 100);
    }
  }

  static final class Tags {
    private List<String> tags;

    static final class Builder {
      private final Tags made = new Tags();

      Builder tags(Object one) {
        return tags(List.of(one.toString()));
      }

      Builder tags(List<String> all) {
        made.tags = all;
        return this;
      }

      Tags build() {
        return made;
      }
    }
  }

  @Test
  void aMethodThatNoWorkerCallsIsNoReasonToRefuse() {
    Tags built = new Tags.Builder().tags("a").build();

    assertThat(jsonOf(Price.of(3))).isEqualTo("{\"cents\":300}");
    assertThat(jsonOf(built)).isEqualTo("{\"tags\":[\"%s\"]}", built.tags.get(0));
  }

  public static final class Order {
    private long cents;

    static final class Builder {
      private final Order made = new Order();

      Builder cents(long given) {
        made.cents = given;
        return this;
      }

      Order build() {
        made.cents += made.cents / 10;
        return made;
      }
    }
  }

  @Test
  void aBuilderIsCheckedBesideAPublicConstructorThatTakesLess() {
    assertThatThrownBy(() -> jsonOf(new Order.Builder().cents(1000).build()))
        .hasMessageContaining("changes 'cents'");
  }

  static final class Gift {
    private final long cents;
    final String note;

    Gift(long cents, String note) {
      this.cents = cents;
      this.note = note;
    }

    public static Gift of(long cents) {
      return new Gift(cents, null);
    }

    static final class Builder {
      private Gift draft = of(0);

      Builder cents(long given) {
        draft = new Gift(given, draft.note);
        return this;
      }

      Builder note(String given) {
        draft = new Gift(draft.cents, given);
        return this;
      }

      Gift build() {
        return new Gift(draft.cents + draft.cents / 10, draft.note);
      }
    }
  }

  /** A worker uses the builder, and so adds the fee again. */
  @Test
  void knownIssueABuilderIsNotCheckedBesideAFactoryAndAConstructor() {
    assertThat(jsonOf(new Gift.Builder().cents(1000).note("a").build())).contains("1100");
  }

  static final class Versioned {
    int version;
    long cents;

    public void setVersion(int version) {
      this.version = version;
    }

    public void setCents(long cents) {
      this.cents = cents;
      version++;
    }
  }

  @Test
  void aSetterMayNotChangeAFieldThatWasSetBefore() {
    assertThatThrownBy(() -> jsonOf(new Versioned())).hasMessageContaining("changes 'version'");
  }

  private static List<Object> payments(long cents) {
    return List.of(Made.of(cents), new Built.Builder().cents(cents).build());
  }

  private static String jsonOf(Object value) {
    return ClientJson.toJson(value, ClientJson.MAPPER.constructType(value.getClass())).toString();
  }
}
