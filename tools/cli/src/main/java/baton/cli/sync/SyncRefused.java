package baton.cli.sync;

/** The sync cannot go on until an operator has acted. The message is a sentence for them. */
public final class SyncRefused extends RuntimeException {
  SyncRefused(String sentence) {
    super(sentence);
  }
}
