package baton.abi.values;

import baton.abi.Cell;
import baton.abi.values.BorrowNotes.Note;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Sorts a transaction's {@link BorrowNotes} by the entities on one worker that they are for. Each
 * note is looked at once, however many entities have lent something.
 */
final class NoteQueues {
  private final Map<Cell, Queue<Note>> byCell = new HashMap<>();
  private final Map<Long, Queue<Note>> byNumber = new HashMap<>();
  private int sortedCount;

  NoteQueues(Map<Cell, Map<Long, Object>> originals) {
    originals.forEach((cell, lent) -> lent.keySet().forEach(number -> lent(cell, number)));
  }

  void lent(Cell cell, long number) {
    byNumber.put(number, queueOf(cell));
  }

  /** Those of the notes that the entity has yet to be given, in order. The caller empties it. */
  Queue<Note> of(Cell cell, List<Note> notes) {
    for (; sortedCount < notes.size(); sortedCount++) {
      Note note = notes.get(sortedCount);
      if (byNumber.get(note.number()) instanceof Queue<Note> queue) {
        queue.add(note);
        for (int i = 0; i < note.partCount(); i++) {
          byNumber.put(note.firstPart() + i, queue);
        }
      }
    }
    return queueOf(cell);
  }

  private Queue<Note> queueOf(Cell cell) {
    return byCell.computeIfAbsent(cell, _ -> new ArrayDeque<>(0));
  }
}
