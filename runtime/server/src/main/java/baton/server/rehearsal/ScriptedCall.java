package baton.server.rehearsal;

import com.fasterxml.jackson.core.io.JsonStringEncoder;

/**
 * A call as a client sends it, but for its ID.
 *
 * @param key null for a static workflow
 * @param arguments in JSON
 */
record ScriptedCall(String className, String key, String methodName, String arguments) {
  String workflow() {
    return className + "." + methodName;
  }

  /** Appends it as an entry of {@code /v1/batch}. */
  void appendEntry(String id, StringBuilder json) {
    appendQuoted(id, json.append("{\"id\":"));
    if (key != null) {
      appendQuoted(key, json.append(",\"key\":"));
    }
    appendQuoted(className, json.append(",\"class\":"));
    appendQuoted(methodName, json.append(",\"method\":"));
    json.append(",\"args\":").append(arguments).append('}');
  }

  static void appendQuoted(String text, StringBuilder json) {
    JsonStringEncoder.getInstance().quoteAsString(text, json.append('"'));
    json.append('"');
  }
}
