package baton;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EntityTest {
  static class Account extends Entity {
    Account(String key) {
      super(key);
    }
  }

  static final class Savings extends Account {
    Savings(String key) {
      super(key);
    }
  }

  @BeforeEach
  void emptyWorld() {
    World.reset();
  }

  @Test
  void anEntityIsNamedByItsExactClassAndKey() {
    Savings savings = new Savings("a");
    assertThat(Entity.get(Savings.class, "a")).isSameAs(savings).hasToString("Savings/a");
    assertThat(Entity.find(Account.class, "a")).isEmpty();
    assertThat(new Account("a")).isNotEqualTo(savings);
  }

  @Test
  void aTakenNameAndAMissingOneAreReportedByName() {
    Account first = new Account("a");
    assertThatThrownBy(() -> new Account("a"))
        .isInstanceOf(AlreadyExists.class)
        .hasMessage("Account/a");
    assertThatThrownBy(() -> Entity.get(Account.class, "b"))
        .isInstanceOf(NotFound.class)
        .hasMessage("Account/b");
    assertThat(World.current().entities()).singleElement().isSameAs(first);
  }

  @Test
  void aCreationCanBeTakenBack() {
    new Account("a");
    new Account("b");
    World.current().keepOldest(1);
    assertThat(Entity.find(Account.class, "a")).isPresent();
    assertThat(Entity.find(Account.class, "b")).isEmpty();
  }

  @Test
  void aTestChoosesWhatTheRequestSays() {
    World.current().beginRequest("r1", Instant.ofEpochMilli(5), new Random(7));
    assertThat(Request.id()).isEqualTo("r1");
    assertThat(Request.time()).isEqualTo(Instant.ofEpochMilli(5));
    assertThat(Request.random().nextLong()).isEqualTo(new Random(7).nextLong());
  }
}
