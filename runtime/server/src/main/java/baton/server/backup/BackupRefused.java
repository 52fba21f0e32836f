package baton.server.backup;

import java.io.IOException;

/**
 * A backup or a restore cannot be made, for the reason in the message, which is for the operator.
 */
public final class BackupRefused extends IOException {
  BackupRefused(String sentence) {
    super(sentence);
  }
}
