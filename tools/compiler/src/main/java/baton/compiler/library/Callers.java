package baton.compiler.library;

import baton.Caller;
import baton.abi.run.Requests;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What {@link baton.Request#caller} is compiled into. Its result is an ordinary value. */
public final class Callers {
  private Callers() {}

  public static Caller caller() {
    String[] texts = Requests.callerTexts();
    Map<String, List<String>> claims = new TreeMap<>();
    for (int i = 1; i < texts.length; i += 2) {
      claims.putIfAbsent(texts[i], new ArrayList<>());
      claims.get(texts[i]).add(texts[i + 1]);
    }
    return new Caller(texts[0], claims);
  }
}
