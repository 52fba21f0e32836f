package baton.cli.data;

import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.Log;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.RetainedSnapshots;
import baton.server.backup.Backup;
import baton.server.backup.FolderStore;
import baton.server.feed.Export;
import baton.server.feed.KeyPages;
import baton.server.kafka.KafkaLog;
import baton.server.net.Address;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import picocli.CommandLine;

/**
 * Times a backup, an export and a page of a list of an idle cluster, with a pause for each read:
 * ReadTimes LOG_MILLIS BUCKET_MILLIS FOLDER CLASS --log ... A read of the log pauses once for each
 * 512 kB, which is one fetch.
 */
public final class ReadTimes {
  private static final AtomicInteger READS = new AtomicInteger();

  public static void main(String[] words) throws Exception {
    LogOptions options = new LogOptions();
    new CommandLine(options).parseArgs(Stream.of(words).skip(4).toArray(String[]::new));
    List<Address> nodes = Stream.of(options.where.split(",")).map(Address::parse).toList();
    Optional<Bucket> bucket =
        options.bucket.open().map(real -> slow(Bucket.class, real, Long.parseLong(words[1])));
    Log log =
        slow(Log.class, new KafkaLog(options.topic.at(nodes), bucket), Long.parseLong(words[0]));
    LogReader reader = new LogReader(log, Duration.ofSeconds(20));
    LogHead head = reader.head();
    Path folder = Path.of(words[2]);
    time("backup", () -> Backup.take(reader, new FolderStore(Files.createTempDirectory(folder, "b")), Long.MAX_VALUE).addedBytes());
    time("export", () -> Export.write(reader, head, Set.of(words[3]), Files.createTempDirectory(folder, "e"), false).counts());
    time("list", () -> KeyPages.read(new RetainedSnapshots(reader, head.snapshot()), words[3], KeyPages.Cursor.FIRST, 100_000).keys().hashCode());
    System.out.println(head.snapshot().number() + " snapshots, layers " + head.snapshot().base().layers().map(all -> all.count()));
    System.exit(0);
  }

  private static void time(String name, Callable<?> work) throws Exception {
    READS.set(0);
    long start = System.nanoTime();
    Object result = work.call();
    System.out.printf("%s %.1f s, %d reads, %s; ", name, (System.nanoTime() - start) / 1e9, READS.get(), result);
  }

  private static <T> T slow(Class<T> type, T real, long millis) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
      try {
        Object result = method.invoke(real, arguments);
        if (method.getName().equals("read")) {
          READS.incrementAndGet();
          long bytes = result instanceof List<?> all ? all.stream().mapToLong(each -> ((byte[]) each).length).sum() : 0;
          Thread.sleep(millis * (1 + bytes / (512 << 10)));
        }
        return result;
      } catch (InvocationTargetException failed) {
        throw failed.getCause();
      }
    }));
  }
}
