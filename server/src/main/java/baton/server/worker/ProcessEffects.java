package baton.server.worker;

import baton.engine.cluster.port.Effects;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.Notice;
import baton.steps.Program;
import baton.steps.calls.Catalogue;
import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Real threads, clocks and randomness for the worker's state machine. */
final class ProcessEffects implements Effects {
  /** Each keeps its application's classes loaded. */
  private static final int MAX_EARLIER_CATALOGUES = 8;

  private static final Logger LOG = LoggerFactory.getLogger("baton.Worker");

  private final Engine engine;
  private final BiConsumer<String, byte[]> sender;
  private final SecureRandom random = new SecureRandom();
  private final RecentEvents events = new RecentEvents();
  private final Executor jobs;
  private volatile Program program;
  private volatile List<Catalogue> earlierCatalogues = List.of();

  ProcessEffects(Engine engine, BiConsumer<String, byte[]> sender) {
    this.engine = engine;
    this.sender = sender;
    jobs =
        Executors.newCachedThreadPool(
            Thread.ofPlatform()
                .name("job-", 0)
                .daemon()
                .uncaughtExceptionHandler((_, problem) -> engine.fail(problem))
                .factory());
  }

  RecentEvents events() {
    return events;
  }

  /** Null until the code is known. */
  Program program() {
    return program;
  }

  List<Catalogue> earlierCatalogues() {
    return earlierCatalogues;
  }

  @Override
  public void send(String address, byte[] frame) {
    sender.accept(address, frame);
  }

  @Override
  public void start(Job job) {
    jobs.execute(
        () -> {
          Runnable result = job.run();
          engine.post(_ -> result.run());
        });
  }

  @Override
  public long monotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long secretRandom() {
    return random.nextLong();
  }

  @Override
  public void programChanged(Program next, byte[] code) {
    if (program != null && program != next) {
      earlierCatalogues =
          Stream.concat(Stream.of(program.catalogue()), earlierCatalogues.stream())
              .limit(MAX_EARLIER_CATALOGUES)
              .toList();
    }
    program = next;
  }

  @Override
  public void notice(Notice notice, String detail) {
    String what = notice.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    LOG.info("{}: {}", what, detail);
    events.add(what, detail);
  }
}
