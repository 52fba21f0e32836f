package baton.server.history;

/** The question cannot be answered. The message is a sentence for the operator. */
public final class HistoryRefused extends RuntimeException {
  HistoryRefused(String sentence) {
    super(sentence);
  }
}
