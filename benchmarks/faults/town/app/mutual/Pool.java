package mutual;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

public class Pool extends Party {
  private final List<Member> board = new ArrayList<>();
  private final Map<String, Long> reserved = new TreeMap<>();
  private long claims;

  Pool(String key, long cents) {
    super(key, cents);
  }

  List<Member> board() {
    return board;
  }

  Map<String, Long> reserved() {
    return reserved;
  }

  void elect(Member member) {
    if (board.size() == 4) {
      board.remove(0);
    }
    board.add(member);
  }

  long reserve(String peril, long amount) {
    reserved.merge(peril, amount, Long::sum);
    receive(-amount);
    return ++claims;
  }

  void release(String peril, long amount) {
    reserved.merge(peril, -amount, Long::sum);
    receive(amount);
  }
}
