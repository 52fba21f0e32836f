package baton.engine.cluster.code;

import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.ProgramLoader;
import baton.engine.cluster.support.Jobs;
import baton.steps.program.Program;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Loads compiled applications from the log, and keeps the last few. They outlive generations, so
 * that a failover does not lose the JIT compiler's work.
 */
public final class ProgramCache {
  /** What an operator and a client are told while the code in the log is outdated. */
  public static final String OUTDATED =
      "an earlier version of Baton compiled this cluster's application, so no call runs until, after `baton raise-version`, `baton deploy APP` is given the same sources or classes";

  private static final int KEPT = 3;

  public record Loaded(byte[] code, Program program) {}

  private final Log log;
  private final ProgramLoader programLoader;
  private final Jobs jobs;
  private final Runnable progressed;
  private final LinkedHashMap<String, Loaded> loaded = new LinkedHashMap<>(KEPT, 1, true);
  private final Set<String> loading = new HashSet<>();

  public ProgramCache(
      Supplier<Jobs> newJobs, Log log, ProgramLoader programLoader, Runnable progressed) {
    this.log = log;
    this.programLoader = programLoader;
    this.progressed = progressed;
    jobs = newJobs.get();
  }

  public static String hashOf(byte[] code) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(code));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** If it is not loaded yet, starts on that. */
  public Optional<Loaded> get(DeployedCode code) {
    if (!loaded.containsKey(code.hash()) && loading.add(code.hash())) {
      jobs.insist(
          _ -> load(code),
          result -> {
            loading.remove(code.hash());
            loaded.put(code.hash(), result);
            if (loaded.size() > KEPT) {
              loaded.pollFirstEntry();
            }
            progressed.run();
          });
    }
    return Optional.ofNullable(loaded.get(code.hash()));
  }

  public long troubleMillis() {
    return jobs.troubleMillis();
  }

  public void tick() {
    jobs.tick();
  }

  /** Runs in a job. */
  private Loaded load(DeployedCode code) {
    byte[] bytes = Blobs.read(log, code.blobRef());
    try {
      return new Loaded(bytes, programLoader.load(bytes));
    } catch (RuntimeException e) {
      throw new FatalException(
          "This worker cannot run the application in the log: " + e.getMessage(), e);
    }
  }
}
