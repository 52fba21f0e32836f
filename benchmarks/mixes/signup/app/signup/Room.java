package signup;

import baton.AlreadyExists;
import baton.Entity;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

public final class Room extends Entity {
  private final List<Member> members = new ArrayList<>();

  Room(String name) {
    super(name);
  }

  /** Returns how many are in the room. If the handle is unknown, a new room is undone too. */
  @Workflow
  public static int join(String name, String handle) {
    Room room;
    try {
      room = new Room(name);
    } catch (AlreadyExists taken) {
      room = Entity.get(Room.class, name);
    }
    return room.add(Entity.get(Member.class, handle));
  }

  private int add(Member member) {
    if (!members.contains(member)) {
      members.add(member);
      member.enteredRoom();
    }
    return members.size();
  }

  @Workflow
  public List<Member> members() {
    return List.copyOf(members);
  }
}
