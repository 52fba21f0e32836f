package baton.server.output;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Lines on their way to streams that may block, and the thread that writes them. When it is full it
 * drops the oldest, since the newest say why a process has ended.
 */
final class LineQueue {
  /** About what a line takes besides its bytes. */
  private static final int LINE_OVERHEAD_BYTES = 48;

  private record Line(PrintStream target, byte[] bytes) {
    int weight() {
      return LINE_OVERHEAD_BYTES + bytes.length;
    }
  }

  private final long maxBytes;
  private final LongConsumer reportDropped;
  private final Queue<Line> lines = new ArrayDeque<>();
  private long queuedBytes;
  private boolean isWriting;
  private long droppedCount;

  /** Whenever lines have been dropped, it says how many as soon as it has caught up. */
  LineQueue(long maxBytes, LongConsumer reportDropped) {
    this.maxBytes = maxBytes;
    this.reportDropped = reportDropped;
    Thread.ofPlatform().name("output").daemon().start(this::writeAll);
  }

  /** A stream that never blocks. It passes on only whole lines, so none is dropped in part. */
  OutputStream to(PrintStream target) {
    return new OutputStream() {
      private ByteArrayOutputStream begun = new ByteArrayOutputStream();

      @Override
      public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
      }

      @Override
      public synchronized void write(byte[] bytes, int offset, int length) {
        int from = offset;
        for (int i = offset; i < offset + length; i++) {
          if (bytes[i] == '\n') {
            begun.write(bytes, from, i + 1 - from);
            add(new Line(target, begun.toByteArray()));
            begun = new ByteArrayOutputStream();
            from = i + 1;
          }
        }
        begun.write(bytes, from, offset + length - from);
      }
    };
  }

  synchronized long droppedCount() {
    return droppedCount;
  }

  synchronized void awaitHalfEmpty() throws InterruptedException {
    while (2 * queuedBytes > maxBytes) {
      wait();
    }
  }

  /** Waits until every line has been written, but no longer than that. */
  synchronized void awaitWritten(Duration patience) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while ((isWriting || !lines.isEmpty()) && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  private synchronized void add(Line line) {
    while (!lines.isEmpty() && queuedBytes + line.weight() > maxBytes) {
      var _ = removeOldest();
      droppedCount++;
    }
    lines.add(line);
    queuedBytes += line.weight();
    notifyAll();
  }

  private Line removeOldest() {
    Line oldest = lines.remove();
    queuedBytes -= oldest.weight();
    return oldest;
  }

  private void writeAll() {
    long reportedCount = 0;
    try {
      while (true) {
        Line line = finishAndTakeNext();
        line.target().write(line.bytes(), 0, line.bytes().length);
        line.target().flush();
        long dropped = droppedCount();
        if (dropped > reportedCount && isEmpty()) {
          reportDropped.accept(dropped - reportedCount);
          reportedCount = dropped;
        }
      }
    } catch (InterruptedException ending) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized boolean isEmpty() {
    return lines.isEmpty();
  }

  private synchronized Line finishAndTakeNext() throws InterruptedException {
    isWriting = false;
    notifyAll();
    while (lines.isEmpty()) {
      wait();
    }
    isWriting = true;
    return removeOldest();
  }
}
