package baton.server.formats;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.SpooledManifest;
import baton.engine.cluster.serving.SchedulerControl;
import baton.engine.cluster.storage.DeployStamp;
import baton.engine.cluster.storage.DiskMetadata;
import baton.engine.cluster.storage.HeldState;
import baton.engine.cluster.storage.LossStamp;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.wire.PeerMessage;
import baton.server.aborts.AbortFilter;
import baton.server.aborts.AbortGroup;
import baton.server.backup.BackupRecord;
import baton.steps.bytes.Tag;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * Pins the number and the type of everything that is stored or sent, in {@code tags.txt}. A new
 * field adds a line. Once released, a line changes only if a name does. The line of a field that is
 * removed gets a {@code #} before it, so that its number is not used again.
 */
class TagsTest {
  private static final Path PINNED = Path.of("src/test/resources/formats/tags.txt");
  private static final List<Class<?>> ROOTS =
      List.of(
          ControlRecord.class,
          SpooledManifest.class,
          SnapshotIndex.class,
          SnapshotIndex.Batches.class,
          DiskMetadata.class,
          DeployStamp.class,
          HeldState.class,
          LossStamp.class,
          BackupRecord.class,
          PeerMessage.class,
          SchedulerControl.class,
          AbortFilter.class,
          AbortGroup.class,
          hidden("net.Hello$Signed"),
          hidden("spans.TraceContexts$Shared"),
          hidden("worker.LoadPoller$Answer"),
          hidden("worker.StateSampler$Entry"),
          hidden("worker.StateSampler$Keys"),
          hidden("worker.StateSampler$KeysQuestion"),
          hidden("worker.StateSampler$ValuesQuestion"),
          hidden("worker.PendingCollector$Share"),
          hidden("worker.PendingCollector$Question"));

  private final SortedSet<String> lines = new TreeSet<>();

  @Test
  void everyNumberIsAsPinned() throws IOException {
    ROOTS.forEach(this::describe);
    List<String> pinned = Files.readAllLines(PINNED);

    assertThat(lines)
        .containsExactlyInAnyOrderElementsOf(
            pinned.stream().filter(line -> !line.startsWith("#")).toList());
    assertThat(pinned.stream().map(line -> line.replaceAll("^# *|:.*", "")))
        .doesNotHaveDuplicates();
  }

  /** Adds the lines of that type and of all within it, and returns its name. */
  private String describe(Type type) {
    if (type instanceof ParameterizedType generic) {
      return "%s<%s>"
          .formatted(describe(generic.getRawType()), describe(generic.getActualTypeArguments()[0]));
    }
    Class<?> named = (Class<?>) type;
    if (named.isRecord()) {
      for (RecordComponent part : named.getRecordComponents()) {
        add(
            named,
            part.getAnnotation(Tag.class),
            describe(part.getGenericType()) + " " + part.getName());
      }
    } else if (named.isEnum()) {
      for (Field constant : named.getFields()) {
        if (constant.getAnnotation(Tag.class) instanceof Tag tag) {
          add(named, tag, constant.getName());
        }
      }
    } else if (named.isSealed() && named.isInterface()) {
      describeMembers(named, named);
    }
    return nameOf(named);
  }

  private void describeMembers(Class<?> family, Class<?> sealed) {
    for (Class<?> member : sealed.getPermittedSubclasses()) {
      if (member.isSealed()) {
        describeMembers(family, member);
      } else {
        add(family, member.getAnnotation(Tag.class), describe(member));
      }
    }
  }

  private void add(Class<?> owner, Tag tag, String what) {
    String since = tag.since() == 0 ? "" : " since " + tag.since();
    lines.add("%s %d: %s%s".formatted(nameOf(owner), tag.value(), what, since));
  }

  private static Class<?> hidden(String name) {
    return Class.forName(TagsTest.class.getModule(), "baton.server." + name);
  }

  private static String nameOf(Class<?> type) {
    return type.getCanonicalName().replaceFirst("^([a-z]+\\.)+", "");
  }
}
