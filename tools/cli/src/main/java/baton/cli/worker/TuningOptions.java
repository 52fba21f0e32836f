package baton.cli.worker;

import baton.command.UsageException;
import baton.engine.cluster.settings.Settings;
import baton.engine.settings.InvalidSetting;
import baton.engine.settings.SettingsTable;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** Lets an operator change anything in {@link Settings} by name. */
final class TuningOptions {
  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Change a bound, timeout or limit, such as maxBatchSize or silenceMillis.")
  Map<String, String> values = new LinkedHashMap<>();

  Settings applyTo(Settings settings, int expectedWorkers) {
    return applyTo(settings, expectedWorkers, Runtime.getRuntime().maxMemory());
  }

  Settings applyTo(Settings settings, int expectedWorkers, long heapBytes) {
    Map<String, String> values = new LinkedHashMap<>(this.values);
    values.keySet().removeAll(Settings.RETIRED);
    try {
      Settings changed =
          SettingsTable.with(settings.with("expectedWorkers", expectedWorkers), values, heapBytes);
      changed.requireFitIn(heapBytes);
      return changed;
    } catch (InvalidSetting invalid) {
      throw new UsageException(invalid.getMessage());
    }
  }
}
