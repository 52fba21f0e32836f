package baton.description;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A part as it was sent, and what has been made of it. No constructor can reach the former. The
 * uses of a repeated object share one of these.
 */
final class GivenPart {
  PartKind kind;
  final Class<?> type;
  final Object value;

  /** Null unless a scalar may change, or only the description has it. */
  final String text;

  final List<String> names;
  final List<GivenPart> parts = new ArrayList<>(0);

  /** Null if there is none, or if the declared type has made something else of the part. */
  final Description described;

  /** Whether it is a container whose declared class no kind has. */
  final boolean isOfItsOwnClass;

  Object built;

  /** Whether it is repeated, and a constructor's copy has taken its place. */
  boolean isReplaced;

  boolean isBuilt;
  boolean isConstant;
  Comparator<?> order;

  GivenPart(Part<Rebuilder.Source> part, Description row, ValueWalker walker) {
    boolean isMap = part.kind().isMap();
    boolean isContainer = part.kind().container != null;
    boolean fits =
        row != null
            && (isContainer
                ? row.kind().container != null && row.kind().isMap() == isMap
                : row.kind() == part.kind());
    described = fits ? row : null;
    PartKind wanted = fits ? row.kind() : part.kind();
    PartKind fitting = isContainer ? walker.containers.kindFor(part.type(), isMap, wanted) : null;
    isOfItsOwnClass = isContainer && fitting == null;
    kind = fitting != null ? fitting : wanted;
    type = part.type();
    value = part.value();
    names = part.names();
    isBuilt = kind.isLeaf();
    built = isBuilt ? value : null;
    if (kind != PartKind.SCALAR) {
      text = null;
    } else if (fits && row.text() != null) {
      text = row.text();
    } else {
      text = value != null && walker.needsText(value) ? ValueWalker.textOf(value) : null;
    }
  }

  /** The keys of a map, or the elements of a collection. */
  List<GivenPart> keys() {
    return kind.isMap() ? parts.stream().map(entry -> entry.parts.get(0)).toList() : parts;
  }

  static List<Object> builtOf(List<GivenPart> parts) {
    return parts.stream().map(each -> each.built).toList();
  }

  /** Whether the two were sent alike. */
  boolean hasTheValueOf(GivenPart other) {
    return this == other
        || (kind == other.kind
            && names.equals(other.names)
            && parts.size() == other.parts.size()
            && (kind != PartKind.SCALAR || ValueWalker.isSameScalar(value, other.value))
            && (kind != PartKind.OBJECT || type == other.type)
            && IntStream.range(0, parts.size())
                .allMatch(i -> parts.get(i).hasTheValueOf(other.parts.get(i))));
  }

  boolean isShared() {
    return described != null && described.isShared();
  }

  /** Adds to a refusal of one of its parts where that is. */
  NotAsSent locate(NotAsSent refusal, int index) {
    return kind == PartKind.OBJECT ? refusal.in(type, names.get(index)) : refusal;
  }
}
