package baton.compiler.library;

import baton.abi.run.Refusals;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentMap;

/**
 * Takes the place of the JDK's class of this name in a table that an initialiser fills. It is
 * frozen afterwards, so no request can tell that it may not be changed during a loop over it.
 */
public class ConcurrentSkipListMap<K, V> extends TreeMap<K, V> implements ConcurrentMap<K, V> {
  public ConcurrentSkipListMap() {
    Refusals.requireLoading("a ConcurrentSkipListMap outside a static initialiser. Use a TreeMap");
  }

  @Override
  public boolean remove(Object key, Object value) {
    return super.remove(key, value);
  }
}
