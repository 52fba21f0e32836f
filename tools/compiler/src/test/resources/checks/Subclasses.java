import baton.*;
import java.util.*;

public class Subclasses {
  static class Codes extends ArrayList<String> {
    @Override
    public int indexOf(Object code) { // B010
      return 0;
    }

    @Override
    public boolean add(String code) {
      return modCount > 0; // B010
    }
  }

  static class Undo extends Stack<Integer> {
    @Override
    public void removeElementAt(int index) {} // B010

    Object last() {
      return elementData[0]; // B010
    }
  }

  static class Doubling extends TreeMap<String, Integer> {
    @Override
    public Integer get(Object key) { // B010
      return 2;
    }
  }

  static class Noting extends LinkedHashSet<String> {
    @Override
    public boolean add(String name) {
      return super.add(name.trim());
    }
  }

  static class Tally extends AbstractMap.SimpleEntry<String, Integer> {
    Tally() { // B010
      super("", 0);
    }
  }

  static class NeverMade extends ArrayList<String> {
    @Override
    public int size() {
      return 1;
    }
  }

  interface Careless extends Map<String, Object> {
    @Override
    default boolean remove(Object key, Object value) { // B010
      return false;
    }
  }

  static class Table extends AbstractMap<String, Object> {
    @Override
    public Set<Map.Entry<String, Object>> entrySet() {
      return Set.of();
    }
  }

  static class CarelessTable extends Table implements Careless {}

  @Workflow
  public static String run() {
    new Codes().add("a");
    return "" + new Undo().last() + new Doubling().headMap("a") + new Noting() + new Tally()
        + new CarelessTable();
  }
}
