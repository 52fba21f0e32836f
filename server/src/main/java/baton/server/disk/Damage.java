package baton.server.disk;

import java.io.IOException;

/** The files do not hold what was written, and no crash explains it. */
final class Damage extends IOException {
  private static final long serialVersionUID = 1;

  Damage(String what) {
    super(what);
  }
}
