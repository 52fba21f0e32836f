import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.ClusterMember;
import baton.server.aborts.ClusterAborts;
import baton.server.http.HttpServer;
import baton.server.http.HttpSettings;
import baton.server.http.backend.Admin;
import baton.server.http.backend.Backend;
import baton.server.http.backend.CallGroup;
import baton.steps.program.Program;
import baton.testkit.Testkit;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A worker's real HTTP server, before an engine that runs nothing and gives every call of Kestrel
 * the same receipt at once. It shows how much load a driver can offer, and what HTTP and JSON cost.
 * The audit of a run against it must fail. Its arguments are Kestrel's sources and a port.
 */
final class StubWorker implements InvocationHandler {
  private static final String SUM = "{\"count\":0,\"fingerprint\":0}";
  private static final SubmissionReply RECEIPT =
      committed(
          """
          {"order":"7hq0c1t5m9k2d","hold":{"section":1234,"seats":[310,311,312,313],\
          "cents":40000,"payee":"k3x9e17.promoter"},"declined":null}""");
  private static final Map<String, SubmissionReply> AUDITS =
      Map.of("Audit.seats", committed(SUM), "Audit.balances", committed("[" + "0,".repeat(99) + "0]"));

  private final Program program;
  private final ClusterAborts aborts =
      new ClusterAborts(new ClusterMember("stub", "stub", "", 0), List::of, (_, _) -> {});

  private StubWorker(Program program) {
    this.program = program;
  }

  public static void main(String[] arguments) throws Exception {
    var stub = new StubWorker(Testkit.compile(ApplicationReader.read(Path.of(arguments[0]))));
    Class<?>[] roles = {Backend.class, Admin.class};
    HttpServer.start(
        HttpSettings.loopback(Integer.parseInt(arguments[1])),
        (Backend) Proxy.newProxyInstance(Backend.class.getClassLoader(), roles, stub),
        new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    Thread.currentThread().join();
  }

  @Override
  public Object invoke(Object backend, Method method, Object[] arguments) throws Throwable {
    return switch (method.getName()) {
      case "submit" -> answer((CallGroup) arguments[0]);
      case "program" -> program;
      case "aborts" -> aborts;
      case "admin" -> backend;
      case "refresh" -> null;
      case "logTimeMillis" -> 0L;
      case "isReady", "hasRoom" -> true;
      case "hasRunOtherCode", "isDraining" -> false;
      default -> InvocationHandler.invokeDefault(backend, method, arguments);
    };
  }

  private boolean answer(CallGroup calls) {
    for (int i = 0; i < calls.submissions().size(); i++) {
      String workflow =
          calls.submissions().get(i) instanceof Submission.Call call
              ? program.workflowOf(call.call())
              : "";
      calls.answer(i, AUDITS.getOrDefault(workflow, RECEIPT));
    }
    return true;
  }

  private static SubmissionReply committed(String json) {
    return new SubmissionReply(
        SubmissionReply.Status.COMMITTED,
        123_456_789,
        System.currentTimeMillis(),
        json.getBytes(StandardCharsets.UTF_8));
  }
}
