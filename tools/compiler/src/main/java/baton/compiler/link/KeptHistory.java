package baton.compiler.link;

import baton.compiler.application.Method;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.MeaningChange;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.RunVersions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * What has changed around one kept version since it was the running code. Each deploy hands it on,
 * so that no refusal is lost by making the same changes in several steps.
 *
 * @param meaningChanges those for which no deploy had the author's word. With each is the highest
 *     number of a move that each class of runs had had before it, by the class's simple name.
 * @param places for each name that a parameter of a called method has had, the first place of that
 * @param presumed the changes that may have come while no history was handed on. Code that a run
 *     could reach was judged then, so they count only once the deletion of a move revives more.
 */
record KeptHistory(
    Map<MeaningChange, SortedMap<String, Integer>> meaningChanges,
    SortedMap<String, Integer> places,
    Map<MeaningChange, SortedMap<String, Integer>> presumed) {
  static String resourceOf(String version) {
    return RunVersions.resourceOf(version) + ".history";
  }

  /**
   * @param handedOn null for the running version, and for one that 0.4.0 has kept
   * @param presumption is asked unless those bytes say what is presumed
   */
  static KeptHistory after(
      byte[] handedOn,
      Supplier<List<MeaningChange>> presumption,
      List<MeaningChange> added,
      SortedMap<String, Integer> moveNumbers,
      AcceptedLosses consent) {
    KeptHistory history =
        new KeptHistory(new LinkedHashMap<>(), new TreeMap<>(), new LinkedHashMap<>());
    ByteReader in = new ByteReader(handedOn == null ? new byte[0] : handedOn);
    if (in.hasMore()) {
      readChanges(in, history.meaningChanges);
      history.places.putAll(readNumbers(in));
    }
    if (in.hasMore()) {
      readChanges(in, history.presumed);
    } else {
      presumption.get().forEach(each -> history.presumed.put(each, moveNumbers));
    }
    added.forEach(each -> history.meaningChanges.put(each, moveNumbers));
    history.meaningChanges.keySet().removeIf(each -> each.isWaivedBy(consent));
    history.presumed.keySet().removeIf(each -> each.isWaivedBy(consent));
    return history;
  }

  /** The same, in which what is presumed counts like any other change. */
  KeptHistory withPresumed() {
    Map<MeaningChange, SortedMap<String, Integer>> all = new LinkedHashMap<>(meaningChanges);
    presumed.forEach(all::putIfAbsent);
    return new KeptHistory(all, places, Map.of());
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    writeChanges(out, meaningChanges);
    writeNumbers(out, places);
    writeChanges(out, presumed);
    return out.toByteArray();
  }

  private static void writeChanges(
      ByteWriter out, Map<MeaningChange, SortedMap<String, Integer>> changes) {
    out.writeUnsigned(changes.size());
    changes.forEach(
        (change, moveNumbers) -> {
          change.write(out);
          writeNumbers(out, moveNumbers);
        });
  }

  private static void readChanges(
      ByteReader in, Map<MeaningChange, SortedMap<String, Integer>> changes) {
    for (int left = in.readCount(); left > 0; left--) {
      changes.put(MeaningChange.read(in), readNumbers(in));
    }
  }

  private static void writeNumbers(ByteWriter out, SortedMap<String, Integer> numbers) {
    out.writeUnsigned(numbers.size());
    numbers.forEach((name, number) -> out.writeString(name).writeUnsigned(number));
  }

  private static SortedMap<String, Integer> readNumbers(ByteReader in) {
    SortedMap<String, Integer> numbers = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      numbers.put(in.readString(), in.readBelow(Integer.MAX_VALUE));
    }
    return numbers;
  }

  /** The changes that came after that class of runs had got a move with that number. */
  List<MeaningChange> changesAfterMove(String run, int number) {
    return meaningChanges.keySet().stream()
        .filter(change -> number <= meaningChanges.get(change).getOrDefault(run, 0))
        .toList();
  }

  /** Notes the names that a later version has for the parameters of a method of the kept one. */
  void notePlaces(Method was, Method now) {
    List<String> names = SignatureCheck.placesIn(now);
    for (int place = 0; place < names.size(); place++) {
      places.putIfAbsent(keyOf(was, names.get(place)), place);
    }
  }

  /** A parameter may be renamed, but not to a name that another has had. */
  boolean keepsPlaces(Method was, Method now) {
    List<String> names = SignatureCheck.placesIn(now);
    return IntStream.range(0, names.size())
        .allMatch(place -> places.getOrDefault(keyOf(was, names.get(place)), place) == place);
  }

  /** It has no name of a class, since a later deploy may change that. */
  private static String keyOf(Method was, String parameter) {
    return was.node().name + SignatureCheck.placesIn(was) + parameter;
  }
}
