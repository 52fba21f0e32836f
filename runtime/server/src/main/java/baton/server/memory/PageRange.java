package baton.server.memory;

import static baton.server.memory.MappedFile.PAGE_BYTES;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Some whole pages of a {@link MappedFile}. Only the system touches them, so it is harmless to use
 * this after the file has been closed.
 */
public record PageRange(long address, int pageCount) {
  private static final MethodHandle MINCORE =
      Madvise.findOnLinux(
          "mincore",
          FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS),
          Linker.Option.critical(true));

  /** It costs a system call, and is true where the system cannot tell. */
  public boolean isInMemory() {
    byte[] pages = new byte[pageCount];
    try {
      long lengthBytes = (long) pageCount * PAGE_BYTES;
      if (MINCORE == null
          || (int) MINCORE.invokeExact(address, lengthBytes, MemorySegment.ofArray(pages)) != 0) {
        return true;
      }
    } catch (Throwable impossible) {
      throw new AssertionError("mincore is declared wrongly", impossible);
    }
    for (byte page : pages) {
      if ((page & 1) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Has the system start to read them from the disk. */
  public void request() {
    Madvise.WILL_NEED.give(address, (long) pageCount * PAGE_BYTES);
  }

  /** Blocks until they can be read without a page fault. */
  public void await() {
    Madvise.POPULATE_FOR_READING.give(address, (long) pageCount * PAGE_BYTES);
  }
}
