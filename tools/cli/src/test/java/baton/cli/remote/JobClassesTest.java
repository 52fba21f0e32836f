package baton.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

class JobClassesTest {
  private static final JsonNode PATHS_OF_0_3_0 =
      ArgumentText.read(
          """
          {"/v1/call/Member/{key}/credit": {"post": {"tags": ["Member"]}},
           "/v1/call/Member/{key}/migrate": {"post": {"tags": ["Member"]}},
           "/v1/call/Order/{key}/migrate": {"post": {"tags": ["Order"]}}}
          """);

  @Test
  void anOlderWorkerIsRefusedOnlyIfTheJobMayMissASubclass() {
    assertThat(EachCommand.classesWith(PATHS_OF_0_3_0, "Member", "credit", true))
        .containsExactly("Member");
    assertThat(EachCommand.classesWith(PATHS_OF_0_3_0, "Member", "migrate", false))
        .containsExactly("Member");
    assertThatThrownBy(() -> EachCommand.classesWith(PATHS_OF_0_3_0, "Member", "migrate", true))
        .hasMessageContaining("whether Order extends Member");
  }
}
