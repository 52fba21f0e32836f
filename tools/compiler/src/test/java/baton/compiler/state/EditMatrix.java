package baton.compiler.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Reads the cells of a matrix of stored things against the edits to them.
 *
 * <p>Each edit of members is tried in one kind of class, which {@code -Dbaton.matrix.seed} chooses.
 * With {@code -Dbaton.matrix.all=true} it is tried in all. {@code -Dbaton.matrix.only=TEXT} keeps
 * the cells with that text in their names.
 */
final class EditMatrix {
  /** Matches {@code «old¦new»}, with a group for each side. */
  static final String EDIT = "(?s)«(.*?)¦(.*?)»";

  /** The verdict is "fine", or a part of the refusal. The source marks each {@link #EDIT}. */
  record Cell(String name, String verdict, String source) {}

  private EditMatrix() {}

  static List<Cell> selected(Stream<List<Cell>> groups) {
    String only = System.getProperty("baton.matrix.only", "");
    return groups.flatMap(List::stream).filter(cell -> cell.name.contains(only)).toList();
  }

  /** Puts each edit in the place of the run's STATEMENTS. */
  static List<Cell> inRuns(String edits, String run) throws IOException {
    return read(edits).stream()
        .map(
            edit ->
                new Cell(
                    edit.name + " in a run", edit.verdict, run.replace("STATEMENTS", edit.source)))
        .toList();
  }

  /** Puts each edit in the place of a kind's MEMBERS. */
  static List<Cell> crossed(String edits, String kindsOfClass) throws IOException {
    List<Cell> cells = new ArrayList<>();
    List<Cell> kinds = read(kindsOfClass);
    Random random = new Random(Long.getLong("baton.matrix.seed", 1));
    for (Cell edit : read(edits)) {
      Cell chosen = kinds.get(random.nextInt(kinds.size()));
      for (Cell kind : Boolean.getBoolean("baton.matrix.all") ? kinds : List.of(chosen)) {
        cells.add(
            new Cell(
                edit.name + " in " + kind.name,
                edit.verdict,
                kind.source.replace("MEMBERS", edit.source)));
      }
    }
    return cells;
  }

  /** Each cell is a line {@code # name: verdict}, and then its source. */
  static List<Cell> read(String resource) throws IOException {
    try (InputStream in = EditMatrix.class.getResourceAsStream(resource)) {
      return Stream.of(new String(in.readAllBytes(), UTF_8).split("(?m)^# "))
          .skip(1)
          .map(text -> text.split(": |\n", 3))
          .map(parts -> new Cell(parts[0], parts[1], parts[2]))
          .toList();
    }
  }
}
