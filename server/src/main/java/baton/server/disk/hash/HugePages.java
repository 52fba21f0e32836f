package baton.server.disk.hash;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Asks Linux to cache a mapped file in pages of 2 MB, which halves the time of a random read in a
 * virtual machine. It is only advice: any other system, or any refusal, changes only the speed.
 */
final class HugePages {
  private static final int PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_NOHUGEPAGE = 15;
  private static final int MADV_POPULATE_READ = 22;
  private static final MethodHandle MADVISE = findMadvise();

  private final MemorySegment file;
  private long preparedBytes;

  HugePages(MemorySegment file) {
    this.file = file;
    advise(file, MADV_HUGEPAGE);
  }

  /** Call it before writing up to there, since a write would get small pages. */
  void prepare(long endBytes) {
    for (; preparedBytes < endBytes; preparedBytes += PAGE_BYTES) {
      long length = Math.min(PAGE_BYTES, file.byteSize() - preparedBytes);
      advise(file.asSlice(preparedBytes, length), MADV_POPULATE_READ);
    }
  }

  /** Keeps the pages. If memory runs short and they go, one key must not cost a read of 2 MB. */
  void finish() {
    advise(file, MADV_NOHUGEPAGE);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findMadvise() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    FunctionDescriptor type = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    return linker.downcallHandle(linker.defaultLookup().findOrThrow("madvise"), type);
  }

  private static void advise(MemorySegment range, int advice) {
    if (MADVISE == null) {
      return;
    }
    try {
      int _ = (int) MADVISE.invokeExact(range, range.byteSize(), advice);
    } catch (Throwable impossible) {
      throw new AssertionError("madvise is declared wrongly", impossible);
    }
  }
}
