import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The record, as lines of tab-separated fields. Times are nanoseconds on one steady clock.
 *
 * <pre>
 * call   ID  FIRST-SENT  JSON
 * reply  ID  SENT  RECEIVED  WAY  HTTP-STATUS-OR-0  JSON
 * doubt  COUNT
 * end
 * </pre>
 */
final class History {
  private final PrintWriter out;

  History(Path file) throws IOException {
    out = new PrintWriter(Files.newBufferedWriter(file));
  }

  void call(String id, Object json) {
    out.println("call\t" + id + "\t" + System.nanoTime() + "\t" + json);
  }

  void reply(String id, long sentNanos, long receivedNanos, String way, int http, Object json) {
    out.println(
        "reply\t"
            + id
            + "\t"
            + sentNanos
            + "\t"
            + receivedNanos
            + "\t"
            + way
            + "\t"
            + http
            + "\t"
            + json);
  }

  void doubt(int attempts) {
    out.println("doubt\t" + attempts);
  }

  void flush() {
    out.flush();
  }

  void end() {
    out.println("end");
    out.close();
  }
}
