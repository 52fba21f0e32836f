package baton.abi.util;

import baton.abi.codec.Sizes;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.MarkWord;
import java.util.Iterator;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Writes and reads the entries of every kind of map. */
final class NodeCodec {
  private NodeCodec() {}

  /** Writes the keys and values in order, and the marks of any entries that are frozen. */
  static <K, V> void write(ValueWriter out, TrackedMap<K, V> map) {
    out.uncounted().writeUnsigned(map.count());
    int frozenCount = 0;
    for (Iterator<Node<K, V>> nodes = map.nodes(false); nodes.hasNext(); ) {
      Node<K, V> node = nodes.next();
      out.writeValue(node.key);
      out.writeValue(node.value);
      out.countHeap(moreHeapOf(node));
      frozenCount += MarkWord.isFrozen(node.mark) && !out.isCanonical() ? 1 : 0;
    }
    out.uncounted().writeBoolean(frozenCount > 0);
    if (frozenCount > 0) {
      map.nodes(false)
          .forEachRemaining(node -> out.uncounted().writeSigned(Math.min(node.mark, 0)));
    }
  }

  static <N extends Node<?, ?>> N[] read(
      ValueReader in, IntFunction<N[]> newArray, Supplier<N> blank) {
    N[] nodes = newArray.apply(in.uncounted().readCount());
    for (int i = 0; i < nodes.length; i++) {
      nodes[i] = blank.get();
      nodes[i].readContents(in);
      in.countHeap(moreHeapOf(nodes[i]));
    }
    if (in.readBoolean()) {
      for (N node : nodes) {
        node.mark = in.readMarkOfEntry();
      }
    }
    return nodes;
  }

  private static int moreHeapOf(Node<?, ?> node) {
    return Sizes.moreHeapInANode(node.key) + Sizes.moreHeapInANode(node.value);
  }
}
