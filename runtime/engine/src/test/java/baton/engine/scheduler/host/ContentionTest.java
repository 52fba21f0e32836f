package baton.engine.scheduler.host;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.EntityType;
import org.junit.jupiter.api.Test;

class ContentionTest {
  /** Whoever knows a request's ID can read its reply, and metrics are kept and shown widely. */
  @Test
  void theRecordOfARequestIsNoHotObject() {
    Contention contention = new Contention(null);
    HostedSlot entity = new HostedSlot(new EntityType(0, "Event"), "gala");
    HostedSlot record = new HostedSlot(new EntityType(1, ""), "secret-id");
    for (int i = 0; i < 5; i++) {
      contention.used(entity);
      contention.used(record);
    }

    contention.advance(contention.advance(0));

    assertThat(contention.report().toString()).contains("Event/gala").doesNotContain("secret-id");
  }
}
