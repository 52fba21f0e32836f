package gallery;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Entities show their own objects to everyone, while a scheduler copies, lends and rewinds them. */
public final class Gallery {
  static final class Picture {}

  public static final class Room extends Entity {
    private final List<Picture> pictures = new ArrayList<>(List.of(new Picture()));
    private Picture borrowed;
    private int visits;

    Room(String key) {
      super(key);
    }

    List<Picture> pictures() {
      return pictures;
    }

    int indexOf(Picture picture) {
      return picture == borrowed ? -2 : pictures.indexOf(picture);
    }

    int hang() {
      pictures.add(new Picture());
      return pictures.size();
    }

    void borrow(Picture picture) {
      borrowed = picture;
    }

    int visit() {
      return ++visits;
    }

    /** Asks from wherever this room is, which may be another worker than the caller's. */
    int askFor(Picture picture, Room hall) {
      return hall.indexOf(picture) + visits;
    }
  }

  @Workflow
  public static void open(int rooms) {
    new Room("hall");
    new Room("door");
    for (int number = 0; number < rooms; number++) {
      new Room("r" + number);
    }
  }

  /** The door is hot, the hall is seldom written, and the rooms depend on what was just read. */
  @Workflow
  public static String tour(int rooms, int whim) {
    Room hall = Entity.get(Room.class, "hall");
    Picture newest = hall.pictures().getLast();
    int ticket = Entity.get(Room.class, "door").visit();
    Room room = Entity.get(Room.class, "r" + (ticket * 7 + whim) % rooms);
    int seen = room.askFor(newest, hall) + room.indexOf(newest) + room.pictures().size();
    if (whim % 3 == 0) {
      seen += room.hang() + room.pictures().size();
    } else if (whim % 10 == 1) {
      room.borrow(Entity.get(Room.class, "r" + ticket % rooms).pictures().getLast());
    } else if (whim == 50) {
      room.borrow(newest);
      hall.hang();
    }
    if (seen % 11 == 0) {
      throw new IllegalStateException("closed to " + Request.id());
    }
    return seen + " " + (newest == hall.pictures().getLast());
  }
}
