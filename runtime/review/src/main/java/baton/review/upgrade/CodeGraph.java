package baton.review.upgrade;

import baton.abi.jar.Jars;
import baton.review.upgrade.StoredCode.Body;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The application's code that the JDK can call, such as each {@code hashCode} and {@code compare},
 * and all that it depends on. A collection can reach the application in no other way, so a deploy
 * that leaves this graph alone cannot change how stored keys hash or compare.
 *
 * @param nodes none in the jars of 0.2.0 and 0.2.1
 * @param escapedOrders the classes whose objects may be compared by something other than the JDK's
 *     sorts and sorted collections, and with {@link #EQUALITY} those that the application tests for
 *     it
 */
public record CodeGraph(Map<Ref, Node> nodes, Set<String> escapedOrders) {
  public static final String RESOURCE = Jars.CODE_GRAPH;
  public static final String HASH_CODE = "hashCode";

  /** Begins the name of a method that stands for the code which computes a kept hash code. */
  public static final String WRITER = "baton$writer$";

  /** The same for the code which gives the comparator of a binary search. */
  public static final String SEARCH = "baton$search$";

  /** The same for the code which steers a walk: a search of the application's own, as of a tree. */
  public static final String WALK = "baton$walk$";

  /** Follows the name of a class, to stand for its equality and not for its order. */
  public static final String EQUALITY = ".equals";

  /** Stored as its ordinal, so only ever append. Only the first four have nodes. */
  public enum Kind {
    /** The instructions of one method. The member is its name and descriptor. */
    CODE,
    /** What objects of exactly this class run when a method of that name is called. */
    METHOD,
    /** Everything that the JDK can learn from an object of exactly this class. */
    CALLBACKS,
    /** The same member of each subtype, or the callbacks of each if the member is empty. */
    DISPATCH,
    /** The value of a static field. */
    STATIC,
    CLASS_NAME,
    CONSTANT_NAMES,
    ORDINALS,
    /** The values in the fields of an enum's constants. */
    CONSTANT_FIELDS,
    /** Says only that the code makes an object of the class. */
    MADE,
    /**
     * Says only that a walk follows the links of the class, or that it may hold the comparator of a
     * search.
     */
    WALKED
  }

  /** One thing that code may depend on. The class is given by its binary name. */
  public record Ref(Kind kind, String className, String member) {
    public Ref(Kind kind, String className) {
      this(kind, className, "");
    }

    /** Whether it is a method, or the ordinals of an enum, that can be what sorts a collection. */
    boolean maySort() {
      return kind == Kind.ORDINALS
          || (kind == Kind.METHOD && !isEquality() && !member.equals("toString"));
    }

    /** Whether it matters only where there is an object of exactly that class. */
    boolean needsAnObject() {
      return kind == Kind.METHOD || kind == Kind.CALLBACKS;
    }

    boolean isSearch() {
      return member.startsWith(SEARCH);
    }

    boolean isWalk() {
      return member.startsWith(WALK);
    }

    boolean isNaturalOrder() {
      return kind == Kind.ORDINALS || (kind == Kind.METHOD && member.equals("compareTo"));
    }

    boolean isEquality() {
      return kind == Kind.METHOD && Set.of("equals", HASH_CODE).contains(member);
    }

    void write(ByteWriter out) {
      out.writeByte(kind.ordinal()).writeString(className).writeString(member);
    }

    static Ref read(ByteReader in) {
      return new Ref(
          Kind.values()[in.readBelow(Kind.values().length)], in.readString(), in.readString());
    }
  }

  /**
   * The code of one {@link Ref}, and its edges.
   *
   * @param callees the code that it calls directly. Two versions are matched by their places in
   *     this list, so a helper may be renamed or moved.
   * @param uses all else that it depends on, which two versions match by name
   */
  public record Node(Body body, List<Ref> callees, List<Ref> uses) {}

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    writeNames(out, escapedOrders);
    nodes.forEach(
        (ref, node) -> {
          ref.write(out);
          node.body.write(out);
          write(out, node.callees);
          write(out, node.uses);
        });
    return out.toByteArray();
  }

  /** Null stands for a jar that has no graph. */
  public static CodeGraph fromBytes(byte[] bytes) {
    if (bytes == null) {
      return new CodeGraph(Map.of(), Set.of());
    }
    Map<Ref, Node> nodes = new LinkedHashMap<>();
    ByteReader in = new ByteReader(bytes);
    Set<String> escapedOrders = readNames(in);
    while (in.hasMore()) {
      nodes.put(Ref.read(in), new Node(Body.read(in), read(in), read(in)));
    }
    return new CodeGraph(nodes, escapedOrders);
  }

  static void writeNames(ByteWriter out, Set<String> names) {
    out.writeUnsigned(names.size());
    new TreeSet<>(names).forEach(out::writeString);
  }

  static Set<String> readNames(ByteReader in) {
    return new TreeSet<>(
        IntStream.range(0, in.readCount()).mapToObj(_ -> in.readString()).toList());
  }

  static void write(ByteWriter out, List<Ref> refs) {
    out.writeUnsigned(refs.size());
    refs.forEach(ref -> ref.write(out));
  }

  static List<Ref> read(ByteReader in) {
    return IntStream.range(0, in.readCount()).mapToObj(_ -> Ref.read(in)).toList();
  }
}
