package kestrel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.AlreadyExists;
import baton.Entity;
import baton.World;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WaitingRoomTest {
  private final World world = World.reset();

  @Test
  void buyersAreAdmittedInTheirOrderAtTheRoomsRate() {
    Setup.event("gig", 1);
    WaitingRoom room = WaitingRoom.open(Entity.get(Event.class, "gig"), 2);
    List<Buyer> buyers = Stream.of("e", "d", "c", "b", "a").map(WaitingRoomTest::buyer).toList();
    assertThat(buyers.stream().map(room::join)).containsExactly(1L, 2L, 3L, 4L, 5L);
    assertThatThrownBy(() -> room.join(buyers.get(0))).isInstanceOf(AlreadyExists.class);

    world.advanceTo(Instant.ofEpochSecond(1));

    assertThat(buyers)
        .map(buyer -> WaitingRoom.admittedAt(room, buyer).map(Instant::getEpochSecond).orElse(-1L))
        .containsExactly(0L, 0L, 1L, 1L, -1L);
  }

  private static Buyer buyer(String id) {
    Setup.buyer(id, List.of(), 4);
    return Entity.get(Buyer.class, id);
  }
}
