package baton.server.feed;

import baton.abi.EntityType;
import baton.engine.cluster.port.Disk;
import baton.engine.state.Change;
import baton.engine.state.StateKey;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.LogTrimmed;
import baton.server.archive.RetainedSnapshots;
import baton.server.disk.HashDisk;
import baton.server.files.DurableFiles;
import baton.steps.calls.JsonWriter;
import baton.steps.program.Program;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Writes entities as they were at one snapshot, in a file for each class. The base and the deltas
 * are merged in a store on disk, so the state may be far larger than the heap.
 */
public final class Export {
  private static final String SUFFIX = ".jsonl";
  private static final String DRAFT_SUFFIX = ".draft";

  /** A purge writes two bases. */
  private static final int TRIES = 3;

  /** No class can have this name. */
  public static final String UNREADABLE = "unreadable-entities";

  /** An entity cannot be decoded, so the export would be incomplete. */
  public static final class Incomplete extends IOException {
    Incomplete(StateKey entity) {
      super("The stored state of " + entity + " cannot be read");
    }
  }

  /**
   * @param head the one whose snapshot was written
   * @param counts the number of entities in each file
   */
  public record Result(LogHead head, SortedMap<String, Long> counts) {}

  private Export() {}

  /** The classes that can be exported, in the order of their names. */
  public static Set<String> classesOf(Program program) {
    return new TreeSet<>(program.declaredTypes().stream().map(EntityType::name).toList());
  }

  /**
   * The folder must be empty. No file has its final name until all are whole. If the log is trimmed
   * meanwhile, it may write a later snapshot than that head's.
   *
   * @param classes the simple names of the entity classes to write
   * @param allowsUnreadable whether entities that cannot be decoded go to the file {@link
   *     #UNREADABLE}, instead of making it fail
   */
  public static Result write(
      LogReader log, LogHead head, Set<String> classes, Path folder, boolean allowsUnreadable)
      throws IOException {
    return write(log, head, log.program(head.code()), classes, folder, allowsUnreadable);
  }

  /** A new base does not say which keys have been deleted, so after one it begins anew. */
  static Result write(
      LogReader log,
      LogHead first,
      Program program,
      Set<String> classes,
      Path folder,
      boolean allowsUnreadable)
      throws IOException {
    LogHead head = first;
    for (int tries = 1; ; tries++) {
      try {
        return writeFrom(log, head, program, classes, folder, allowsUnreadable);
      } catch (LogTrimmed trimmed) {
        if (tries == TRIES) {
          throw trimmed;
        }
        head =
            log.awaitSnapshot()
                .filter(later -> later.code().equals(first.code()))
                .orElseThrow(() -> trimmed);
      }
    }
  }

  private static Result writeFrom(
      LogReader log,
      LogHead head,
      Program program,
      Set<String> classes,
      Path folder,
      boolean allowsUnreadable)
      throws IOException {
    Set<String> leftOut = new HashSet<>(classesOf(program));
    leftOut.removeAll(classes);
    Predicate<StateKey> isWanted =
        key -> FeedLines.isShown(key) && !leftOut.contains(key.typeName());
    Path scratch = folder.resolve("merging");
    SortedMap<String, Long> counts;
    LogHead merged;
    try (HashDisk store = HashDisk.open(scratch, Runtime.getRuntime().maxMemory() / 4)) {
      merged = merge(log, head, isWanted, store);
      counts = writeDrafts(store, program, classes, folder, allowsUnreadable);
    } finally {
      try (Stream<Path> files = Files.walk(scratch)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
    for (String name : counts.keySet()) {
      DurableFiles.publish(folder.resolve(name + DRAFT_SUFFIX), folder.resolve(name + SUFFIX));
    }
    return new Result(merged, counts);
  }

  private static LogHead merge(
      LogReader log, LogHead head, Predicate<StateKey> isWanted, HashDisk store) {
    return RetainedSnapshots.forEachChunkCatchingUp(
        log,
        head,
        changes -> {
          changes.removeIf(
              change -> change.isRequest() || !isWanted.test(StateKey.decode(change.key())));
          store.write(changes);
        });
  }

  /** Leaves nothing behind if it is {@link Incomplete}, so that the folder can be used again. */
  static SortedMap<String, Long> writeDrafts(
      HashDisk store, Program program, Set<String> classes, Path folder, boolean allowsUnreadable)
      throws IOException {
    FeedLines lines = new FeedLines(program);
    SortedMap<String, Long> counts = new TreeMap<>();
    Map<String, OutputStream> files = new HashMap<>();
    try {
      for (String name : classes) {
        counts.put(name, 0L);
        files.put(name, newDraft(folder, name));
      }
      Disk.Scan scan = store.scan(Feed.shard(0, 1));
      List<Change> found = new ArrayList<>();
      for (boolean hasMore = true; hasMore; found.clear()) {
        hasMore = scan.advance(found::add);
        for (Change change : found) {
          StateKey entity = StateKey.decode(change.key());
          JsonWriter line = new JsonWriter();
          String name = lines.change(entity, change.value(), line) ? entity.typeName() : UNREADABLE;
          if (!files.containsKey(name)) {
            if (!allowsUnreadable) {
              for (String draft : files.keySet()) {
                Files.delete(folder.resolve(draft + DRAFT_SUFFIX));
              }
              throw new Incomplete(entity);
            }
            files.put(name, newDraft(folder, name));
          }
          files.get(name).write(line.array(), 0, line.size());
          counts.merge(name, 1L, Long::sum);
        }
      }
    } finally {
      for (OutputStream file : files.values()) {
        file.close();
      }
    }
    return counts;
  }

  private static OutputStream newDraft(Path folder, String name) throws IOException {
    return new BufferedOutputStream(Files.newOutputStream(folder.resolve(name + DRAFT_SUFFIX)));
  }
}
