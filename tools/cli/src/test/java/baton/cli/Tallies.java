package baton.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An application whose state shows the order of its calls, with a timer, an effect and a deletion.
 */
final class Tallies {
  private static final String SOURCE =
      """
      import baton.*;
      import java.util.*;

      public class Tally extends Entity {
        private final List<Integer> seen = new ArrayList<>();
        private String email = "";

        Tally(String key) {
          super(key);
        }

        @Workflow
        public static int add(String key, int from, int count) {
          return Entity.find(Tally.class, key).orElseGet(() -> new Tally(key)).take(from, count);
        }

        @Workflow
        public static String echo(int length) {
          return "VERSION".repeat(length);
        }

        @Workflow
        public static void note(String key, String email) {
          Entity.get(Tally.class, key).setEmail(email);
        }

        void setEmail(String next) {
          email = next;
        }

        int take(int from, int count) {
          for (int i = 0; i < count; i++) {
            seen.add(from + i);
          }
          if (key().startsWith("k") && from % 7 == 3) {
            throw new IllegalStateException("unlucky");
          }
          return seen.size();
        }
      }
      """;

  private static final String HOLD =
      """
      import baton.*;

      public class Hold extends Entity implements Timed, Deletable, Sender {
        public record Charge(int cents) implements Effect<String> {}

        Hold(String key, long millis) {
          super(key);
          wakeAt(Request.time().plusMillis(millis));
        }

        @Workflow
        public static void open(String key, long millis) {
          new Hold(key, millis);
        }

        @Workflow
        public void hurry() {
          wakeAt(Request.time());
        }

        @Workflow
        public void pay() {
          send(new Charge(5));
        }

        public void wake() {
          delete();
        }
      }
      """;

  private Tallies() {}

  static Path writeSource(Path folder, String version) throws IOException {
    Files.createDirectories(folder);
    Files.writeString(folder.resolve("Tally.java"), SOURCE.replace("VERSION", version));
    Files.writeString(folder.resolve("Hold.java"), HOLD);
    return folder;
  }
}
