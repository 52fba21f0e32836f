package baton.server.disk;

import java.io.IOException;

/** The files do not hold what was written, and no crash explains it. */
final class StoreCorrupted extends IOException {
  private static final long serialVersionUID = 1;

  StoreCorrupted(String what) {
    super(what);
  }
}
