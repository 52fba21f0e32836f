package baton.workloads;

/**
 * One request, in the terms of the HTTP API.
 *
 * @param key the target entity, or null for a static workflow
 * @param args a JSON array
 * @param hot whether it is aimed at the workload's contended objects
 */
public record Call(String id, String type, String key, String method, String args, boolean hot) {
  public static Call of(String id, String type, String method, String args) {
    return new Call(id, type, null, method, args, false);
  }

  public Call withId(String newId) {
    return new Call(newId, type, key, method, args, hot);
  }
}
