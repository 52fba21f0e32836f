package baton.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Each of these adds a fee of a tenth, which a worker would add again. */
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

  private static List<Object> payments(long cents) {
    return List.of(Made.of(cents), new Built.Builder().cents(cents).build());
  }

  private static String jsonOf(Object value) {
    return ClientJson.toJson(value, ClientJson.MAPPER.constructType(value.getClass())).toString();
  }
}
