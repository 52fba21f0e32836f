package baton.cli.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import baton.command.Launcher;
import baton.server.output.ProcessOutput;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the workers of one machine as child processes, so that a collection or a crash stops only
 * one of them. A worker that fails is started again, and one that has left is not. The supervisor
 * ends with its last worker, and they all end with it.
 */
final class Supervisor {
  private static final Logger LOG = LoggerFactory.getLogger("baton.Supervisor");
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

  /** A worker that stops itself sooner than this has refused to start. */
  private static final Duration STARTING = Duration.ofSeconds(30);

  private final IntFunction<ProcessBuilder> commands;

  /** Null for a worker that is between two runs, or has left. */
  private final Process[] running;

  /** For each worker whose last run refused to start, when that ended. Otherwise null. */
  private final Long[] refusedAtNanos;

  private final CountDownLatch ended;
  private boolean isStopping;
  private boolean hasGivenUp;

  /** The function gives the command of the worker with that number. */
  Supervisor(int count, IntFunction<ProcessBuilder> commands) {
    this.commands = commands;
    running = new Process[count];
    refusedAtNanos = new Long[count];
    ended = new CountDownLatch(count);
  }

  /** In a worker: makes it end at once when its supervisor does, as if both had been killed. */
  static void endWithSupervisor() {
    Runnable watch =
        () -> {
          try {
            System.in.transferTo(OutputStream.nullOutputStream());
          } catch (IOException broken) {
            LOG.warn("The pipe from the supervisor has failed: {}", broken.getMessage());
          }
          ProcessOutput.halt(Launcher.FAILED);
        };
    Thread.ofPlatform().name("supervisor-watch").daemon().start(watch);
  }

  /** Returns the exit status, once all workers have left or have refused to start. */
  int run() throws InterruptedException {
    for (int number = 0; number < running.length; number++) {
      int its = number;
      Thread.ofPlatform().name("process-" + number).daemon().start(() -> keepRunning(its));
    }
    ended.await();
    synchronized (this) {
      return hasGivenUp ? Launcher.FAILED : 0;
    }
  }

  /** Has every worker hand its work over, and waits for that. */
  void stop() {
    tellAllToLeave();
    try {
      ended.await();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void tellAllToLeave() {
    isStopping = true;
    notifyAll();
    for (Process process : running) {
      if (process != null) {
        process.toHandle().destroy(); // Process.destroy would also close the pipe that it watches.
      }
    }
  }

  private void keepRunning(int number) {
    try {
      Duration pause = FIRST_PAUSE;
      while (start(number) instanceof Process process) {
        long startNanos = System.nanoTime();
        int status = await(process, number);
        boolean wasBrief = System.nanoTime() - startNanos < STARTING.toNanos();
        boolean hasRefused = wasBrief && (status == Launcher.FAILED || status == Launcher.MISUSED);
        pause = hasRefused ? pause : FIRST_PAUSE;
        if (!noteEnd(number, status, hasRefused)) {
          return;
        }
        LOG.warn(
            "Process {} ended with status {}, and starts again in {} s",
            number,
            status,
            pause.toSeconds());
        pauseUnlessStopping(pause);
        pause = Duration.ofSeconds(Math.min(2 * pause.toSeconds(), LONGEST_PAUSE.toSeconds()));
      }
    } catch (IOException | InterruptedException failure) {
      giveUp("Cannot run process " + number + ": " + failure.getMessage());
    } finally {
      ended.countDown();
    }
  }

  /** Returns null if the supervisor is stopping. */
  private synchronized Process start(int number) throws IOException {
    running[number] = isStopping ? null : commands.apply(number).start();
    return running[number];
  }

  private static int await(Process process, int number) throws InterruptedException {
    List<Thread> relays = new ArrayList<>();
    Thread.Builder threads = Thread.ofPlatform().name("output-" + number).daemon();
    relays.add(threads.start(() -> relay(process.getInputStream(), number, System.out)));
    relays.add(threads.start(() -> relay(process.getErrorStream(), number, System.err)));
    int status = process.waitFor();
    for (Thread relay : relays) {
      relay.join();
    }
    return status;
  }

  /** Returns whether that worker is to be started again. */
  private synchronized boolean noteEnd(int number, int status, boolean hasRefused) {
    running[number] = null;
    long now = System.nanoTime();
    refusedAtNanos[number] = hasRefused ? now : null;
    if (!isStopping
        && Arrays.stream(refusedAtNanos)
            .allMatch(at -> at != null && now - at < STARTING.toNanos())) {
      giveUp("Every process has refused to start");
    }
    return status != 0 && !isStopping;
  }

  private synchronized void giveUp(String reason) {
    LOG.error("{}", reason);
    hasGivenUp = true;
    tellAllToLeave();
  }

  private synchronized void pauseUnlessStopping(Duration pause) throws InterruptedException {
    long end = System.nanoTime() + pause.toNanos();
    for (long left; !isStopping && (left = end - System.nanoTime()) > 0; ) {
      wait(Math.ceilDiv(left, 1_000_000));
    }
  }

  /** Copies lines with the worker's number before each, or as a field of each JSON object. */
  private static void relay(InputStream from, int number, PrintStream to) {
    try (BufferedReader lines = new BufferedReader(new InputStreamReader(from, ISO_8859_1))) {
      for (String line; (line = lines.readLine()) != null; ) {
        String marked =
            line.startsWith("{\"")
                ? "{\"process\":" + number + "," + line.substring(1)
                : "[" + number + "] " + line;
        to.writeBytes((marked + "\n").getBytes(ISO_8859_1));
        to.flush();
      }
    } catch (IOException broken) {
      LOG.warn("Cannot read the output of process {}: {}", number, broken.getMessage());
    }
  }
}
