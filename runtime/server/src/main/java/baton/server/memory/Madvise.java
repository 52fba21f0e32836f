package baton.server.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The kinds of {@code madvise} that we use. None changes what the memory holds. */
enum Madvise {
  RANDOM(1),
  WILL_NEED(3),
  HUGE_PAGES(14),
  NO_MORE_HUGE_PAGES(15),
  POPULATE_FOR_READING(22),
  POPULATE_FOR_WRITING(23);

  private static final MethodHandle MADVISE =
      findOnLinux("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final int number;

  Madvise(int number) {
    this.number = number;
  }

  /** Returns whether it was taken. */
  boolean give(long address, long lengthBytes) {
    try {
      return MADVISE != null && (int) MADVISE.invokeExact(address, lengthBytes, number) == 0;
    } catch (Throwable impossible) {
      throw new AssertionError("madvise is declared wrongly", impossible);
    }
  }

  /** Returns null on any other system. */
  @SuppressWarnings("restricted")
  static MethodHandle findOnLinux(String name, FunctionDescriptor type, Linker.Option... options) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
  }
}
