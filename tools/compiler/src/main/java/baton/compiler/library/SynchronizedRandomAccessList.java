package baton.compiler.library;

import java.util.List;
import java.util.RandomAccess;

/** What {@code Collections.synchronizedList} gives for a list with random access. */
public class SynchronizedRandomAccessList<E> extends SynchronizedList<E> implements RandomAccess {
  SynchronizedRandomAccessList(List<E> list) {
    super(list);
  }
}
