package baton.server.worker;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.port.ClusterMember;
import baton.server.kafka.LogNodeMonitor.LogNode;
import baton.server.output.ProcessOutput;
import baton.steps.program.Program;
import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * Publishes a worker's {@link WorkerStatus} as meters. Every counter and gauge in it becomes one of
 * the same name, so the engine needs no library to add another.
 */
final class WorkerMetrics {
  private static final int MAX_LABEL_CHARS = 200;

  private final EngineThread engine;
  private final ClusterMember self;
  private final Set<String> registered = new HashSet<>();
  private final Supplier<List<LogNode>> logNodes;
  private final CodeVersions codeVersions;
  private MultiGauge hottest;
  private BacklogGauges backlogs;

  WorkerMetrics(
      EngineThread engine,
      ClusterMember self,
      Supplier<List<LogNode>> logNodes,
      CodeVersions codeVersions) {
    this.codeVersions = codeVersions;
    this.logNodes = logNodes;
    this.engine = engine;
    this.self = self;
  }

  /** Nothing is set up until the first scrape, which keeps it out of the time to start. */
  synchronized void refresh(MeterRegistry registry) {
    WorkerStatus status = engine.status();
    if (status == null) {
      return;
    }
    if (hottest == null) {
      registerFixed(registry);
    }
    for (String name : status.counters().keySet()) {
      if (registered.add(name)) {
        List<String> words = List.of(name.split("[,=]", -1));
        FunctionCounter.builder(
                "baton." + words.getFirst(),
                engine,
                each -> each.status().counters().getOrDefault(name, 0L))
            .description(MetricHelp.of(words.getFirst()))
            .tags(words.subList(1, words.size()).toArray(String[]::new))
            .register(registry);
      }
    }
    for (String name : status.gauges().keySet()) {
      gauge(name, now -> now.gauges().getOrDefault(name, 0L), registry);
    }
    for (String workflow : status.deferralsByWorkflow().keySet()) {
      if (registered.add("deferrals of " + workflow)) {
        FunctionCounter.builder(
                "baton.deferrals",
                engine,
                each -> each.status().deferralsByWorkflow().get(workflow))
            .description(
                "Times that a request of this worker was struck from a batch, and tried again")
            .tag("workflow", workflow)
            .register(registry);
      }
    }
    for (LogNode node : logNodes.get()) {
      if (registered.add("log node " + node.id())) {
        logNodeGauge("up", node.id(), each -> each.up() ? 1 : 0, registry);
        logNodeGauge("streams", node.id(), LogNode::streams, registry);
        logNodeGauge(
            "streams_in_sync",
            node.id(),
            each -> each.hasCurrentCounts() ? each.streamsInSync() : Double.NaN,
            registry);
        logNodeGauge(
            "streams_led",
            node.id(),
            each -> each.hasCurrentCounts() ? each.streamsLed() : Double.NaN,
            registry);
      }
    }
    backlogs.refresh(status.effectBacklogs(), status.ready());
    hottest.register(
        status.hottestKeys().stream()
            .filter(key -> key.name().length() <= MAX_LABEL_CHARS)
            .<MultiGauge.Row<?>>map(
                key -> MultiGauge.Row.of(Tags.of("key", key.name()), key.transactionCount()))
            .toList(),
        true);
  }

  private void registerFixed(MeterRegistry registry) {
    hottest =
        MultiGauge.builder("baton.hot_key_transactions")
            .description("Recent transactions on each of this worker's hottest objects")
            .register(registry);
    backlogs = new BacklogGauges(registry);
    gauge("ready", now -> now.ready() && !now.isResting() ? 1 : 0, registry);
    gauge("leader", now -> now.members().indexOf(self) == 0 ? 1 : 0, registry);
    gauge("workers", now -> now.members().size(), registry);
    gauge("generation", WorkerStatus::generation, registry);
    gauge(
        "outdated_code",
        _ -> codeVersions.program() instanceof Program program && program.isOutdated() ? 1 : 0,
        registry);
    engine.delays().publish(registry);
    registerProcess(registry);
    new UptimeMetrics().bindTo(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new JvmGcMetrics().bindTo(registry);
  }

  /** Micrometer's own names for these break Prometheus's rules for units and suffixes. */
  private static void registerProcess(MeterRegistry registry) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    FunctionCounter.builder("process.cpu", system, each -> each.getProcessCpuTime() / 1e9)
        .baseUnit("seconds")
        .description("CPU time that this process has used")
        .register(registry);
    FunctionCounter.builder(
            "baton.output_lines_dropped",
            ProcessOutput.class,
            _ -> ProcessOutput.droppedLineCount())
        .description("Lines that this process dropped, since its output was not read in time")
        .register(registry);
    Gauge.builder("process.cpu.usage", system::getProcessCpuLoad)
        .description("The recent share of its processors that this process has used")
        .register(registry);
    Gauge.builder("system.cpu.usage", system::getCpuLoad)
        .description("The recent share of the processors that was in use")
        .register(registry);
    Gauge.builder("system.load.average.1m", system::getSystemLoadAverage)
        .description("The machine's load average over the last minute")
        .register(registry);
    Gauge.builder("system.cpus", system::getAvailableProcessors)
        .description("Processors that this process may use")
        .register(registry);
    if (ManagementFactory.getCompilationMXBean() instanceof CompilationMXBean jit) {
      FunctionCounter.builder("jvm.compilation", jit, each -> each.getTotalCompilationTime() / 1e3)
          .baseUnit("seconds")
          .description("Time that the JIT compiler has taken")
          .register(registry);
    }
  }

  /** It is NaN while nothing is known of that node. */
  private void logNodeGauge(
      String name, int id, ToDoubleFunction<LogNode> level, MeterRegistry registry) {
    Gauge.builder(
            "baton.log_node_" + name,
            () ->
                logNodes.get().stream()
                    .filter(node -> node.id() == id)
                    .mapToDouble(level)
                    .findAny()
                    .orElse(Double.NaN))
        .description(MetricHelp.of("log_node_" + name))
        .tag("node", Integer.toString(id))
        .register(registry);
  }

  private void gauge(String name, ToDoubleFunction<WorkerStatus> level, MeterRegistry registry) {
    if (registered.add(name)) {
      Gauge.builder("baton." + name, engine, each -> level.applyAsDouble(each.status()))
          .description(MetricHelp.of(name))
          .register(registry);
    }
  }
}
