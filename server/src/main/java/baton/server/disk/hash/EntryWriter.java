package baton.server.disk.hash;

import baton.steps.bytes.ByteWriter;

/** Chooses the form of each entry in one file, and so what its {@link Phrasebook} holds. */
final class EntryWriter {
  /** The rest of a phrasebook is allowed as its file fills, so that later kinds find room too. */
  private static final int FIRST_SAMPLE_BYTES = 4 << 10;

  private final Phrasebook book;
  private final Shortener shortener;
  private final long fileBytes;

  EntryWriter(Phrasebook book, long fileBytes) {
    this.book = book;
    this.fileBytes = fileBytes;
    shortener = new Shortener(book);
  }

  /** A value that the samples do not halve becomes one itself, while there is room. */
  void write(ByteWriter out, byte[] key, byte[] value, int positionInFile) {
    boolean isAccepted = Shortener.accepts(key, value);
    int shortBytes = isAccepted ? shortener.shorten(key, value) : value.length;
    if (isAccepted && 2 * shortBytes > value.length && hasRoomFor(value, positionInFile)) {
      book.add(value);
      Entry.write(out, Entry.Form.SAMPLE, key, value);
    } else if (shortBytes < value.length) {
      Entry.writeShortened(out, key, value.length, shortener.steps(), shortBytes);
    } else {
      Entry.write(out, Entry.Form.PLAIN, key, value);
    }
  }

  private boolean hasRoomFor(byte[] sample, long positionInFile) {
    long earnedBytes = positionInFile * (Phrasebook.KEY_AT - FIRST_SAMPLE_BYTES) / fileBytes;
    long freeBytes = FIRST_SAMPLE_BYTES + earnedBytes - book.size();
    return 4L * sample.length <= freeBytes; // A few large ones must not crowd out the small.
  }
}
