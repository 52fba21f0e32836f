package baton.cli.worker;

import baton.cli.compile.CompiledApplication;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Decides when {@code baton dev} compiles and deploys, so that it ends on the latest sources. */
final class Reloader {
  /** A deploy that has begun, and the fingerprint of the sources that it was compiled from. */
  record Reload(String fingerprint, Future<?> deploy) {}

  private final Path application;
  private final Supplier<Optional<Reload>> reload;

  /** Null if the last compilation failed. */
  private Reload last;

  private List<String> stampsBeforeLast;

  /** {@code reload} gives nothing if the sources do not compile. */
  Reloader(Path application, Reload first, Supplier<Optional<Reload>> reload) {
    this.application = application;
    this.reload = reload;
    last = first;
  }

  /** A worker refuses a second deploy while one is under way, so an edit waits for a later look. */
  void look() throws IOException {
    // A failure may have been that of an edit which has been undone, and only stamps show that.
    boolean isDue =
        last == null
            ? !CompiledApplication.writeStamps(application).equals(stampsBeforeLast)
            : last.deploy.isDone()
                && !CompiledApplication.fingerprint(application).equals(last.fingerprint);
    if (isDue) {
      stampsBeforeLast = CompiledApplication.writeStamps(application);
      last = reload.get().orElse(null);
    }
  }
}
