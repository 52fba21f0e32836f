package baton.steps.calls;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import baton.steps.bytes.SipHash;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Says with a bit for each array of a call whether it is a set. Arrays are numbered depth first.
 * Within a set or a map they go by a hash that ignores every order, so that a retry gives each the
 * same number. The bits are stored, so that numbering never changes.
 */
final class SetPlaces {
  /** A container, with the containers that it holds. The offset is that of its tag. */
  private record Node(int offset, long hash, List<Node> children) {}

  private final byte[] call;
  private final ByteWriter scalar = new ByteWriter();
  private int nextNumber;

  private SetPlaces(byte[] call) {
    this.call = call;
  }

  static BitSet of(byte[] call) {
    BitSet sets = new BitSet();
    new SetPlaces(call)
        .visitArrays(
            (number, offset) -> {
              sets.set(number, call[offset] == CallBytes.SET);
              return sets.get(number);
            });
    return sets;
  }

  /** A copy of the call in which just those arrays are sets. */
  static byte[] impose(BitSet sets, byte[] call) {
    byte[] copy = call.clone();
    boolean hasSetOrMap =
        new SetPlaces(call)
            .visitArrays(
                (number, offset) -> {
                  copy[offset] = (byte) (sets.get(number) ? CallBytes.SET : CallBytes.LIST);
                  return sets.get(number);
                });
    copy[0] &= ~CallBytes.HAS_SET_OR_MAP;
    copy[0] |= (byte) (hasSetOrMap ? CallBytes.HAS_SET_OR_MAP : 0);
    return copy;
  }

  /**
   * Asks of each array, by its number and its offset, whether it is a set. Returns whether the call
   * has a set or a map.
   */
  private boolean visitArrays(BiPredicate<Integer, Integer> isSet) {
    List<Node> arguments = new ArrayList<>();
    try {
      for (ByteReader in = CallBytes.atArguments(call); CallBytes.hasArgument(in); ) {
        read(in, 0, arguments);
      }
    } catch (MalformedBytes | NumberFormatException | ArithmeticException _) {
      return false; // It will abort when it runs.
    }
    return visit(arguments, isSet);
  }

  private boolean visit(List<Node> nodes, BiPredicate<Integer, Integer> isSet) {
    boolean hasSetOrMap = false;
    for (Node node : nodes) {
      int tag = call[node.offset];
      if (tag == CallBytes.MAP
          || (tag != CallBytes.OBJECT && isSet.test(nextNumber++, node.offset))) {
        node.children.sort(Comparator.comparingLong(Node::hash));
        hasSetOrMap = true;
      }
      hasSetOrMap |= visit(node.children, isSet);
    }
    return hasSetOrMap;
  }

  /** Returns the hash of the next value under that key's, and adds it if it is a container. */
  private long read(ByteReader in, long keyHash, List<Node> containers) {
    int offset = in.position();
    if (!in.hasMore() || call[offset] < CallBytes.LIST) {
      CallBytes.copySorted(in, scalar.clear());
      return SipHash.of(keyHash, 0, scalar.toByteArray());
    }
    boolean hasKeys = in.readByte() >= CallBytes.MAP;
    List<Node> children = new ArrayList<>();
    long sum = 0;
    while (!CallBytes.takeEnd(in)) {
      sum += read(in, hasKeys ? read(in, 0, children) : 0, children);
    }
    long hash = new SipHash(keyHash, 1).finish(sum);
    containers.add(new Node(offset, hash, children));
    return hash;
  }
}
