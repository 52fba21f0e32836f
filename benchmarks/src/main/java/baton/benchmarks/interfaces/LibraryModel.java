package baton.benchmarks.interfaces;

import baton.benchmarks.cluster.BatonCommand;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** The application's inputs at one size, and a model of what it must answer. */
final class LibraryModel {
  static final Path FOLDER = BatonCommand.home().resolve("benchmarks/interfaces");
  static final Path SOURCES = FOLDER.resolve("app");

  private final int members;
  private final Map<String, Long> visits = new HashMap<>();
  private final Random random = new Random();

  LibraryModel(int members) {
    this.members = members;
  }

  /** There are as many loans. */
  int members() {
    return members;
  }

  int titles() {
    return members / 2;
  }

  int claims() {
    return members / 20;
  }

  /** The calls that a batch, a client or a job makes at once. */
  int calls() {
    return members / 20;
  }

  int sourceLines() {
    return members * 3 / 100;
  }

  /** Member k is drawn with a chance of about 1/k. */
  List<String> drawMembers(int count) {
    return Stream.generate(() -> "m" + ((int) Math.pow(members, random.nextDouble()) - 1))
        .limit(count)
        .toList();
  }

  /** Returns the sum of these visits' results, which is the same in every serial order. */
  long visit(List<String> keys) {
    return keys.stream().mapToLong(key -> visits.merge(key, 1L, Long::sum)).sum();
  }

  long visitsOf(String key) {
    return visits.getOrDefault(key, 0L);
  }

  static String titleOf(int loan) {
    return "title " + Long.toHexString(new Random(loan).nextLong());
  }
}
