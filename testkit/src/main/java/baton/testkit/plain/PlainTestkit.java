package baton.testkit.plain;

import baton.Entity;
import baton.World;
import baton.steps.Facts;
import baton.testkit.Call;
import baton.testkit.Reply;
import baton.testkit.Testkit;
import baton.testkit.json.Arguments;
import baton.testkit.json.Results;
import baton.testkit.state.StateText;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.Instant;
import java.util.SortedMap;
import java.util.TreeMap;

/** Runs the uncompiled classes. It has no limit but that on keys, and refuses no sharing. */
final class PlainTestkit extends Testkit {
  private final PlainApplication application;
  private final Arguments arguments;
  private final Results results = new Results();
  private final World world = new World();

  PlainTestkit(PlainApplication application) {
    this.application = application;
    this.arguments = new Arguments(application::entityClass);
  }

  @Override
  public Reply run(String requestId, Facts facts, Call call) {
    Method workflow = application.workflow(call);
    world.beginRequest(
        requestId, Instant.ofEpochMilli(facts.timeMillis()), facts.random(requestId));
    World outer = world.enter();
    int entityCount = world.entities().size();
    Reply reply = null;
    // A library finds its services by way of the thread.
    ClassLoader outerLoader = Thread.currentThread().getContextClassLoader();
    Thread.currentThread().setContextClassLoader(workflow.getDeclaringClass().getClassLoader());
    try (Rollback rollback = Rollback.begin()) {
      try {
        reply = invoke(workflow, call);
        if (world.abort() != null) {
          reply = Reply.aborted(world.abort().getClass().getName(), world.abort().getMessage());
        }
        return reply;
      } finally {
        if (reply == null || !reply.committed()) {
          rollback.restore();
          world.keepOldest(entityCount);
        }
      }
    } finally {
      outer.enter();
      Thread.currentThread().setContextClassLoader(outerLoader);
    }
  }

  private Reply invoke(Method workflow, Call call) {
    try {
      Entity target =
          call.key() == null
              ? null
              : Arguments.entity(application.entityClass(call.className()), call.key());
      Object result = workflow.invoke(target, arguments.read(workflow, call.argumentsJson()));
      return new Reply(true, results.write(result, workflow.getGenericReturnType()));
    } catch (InvocationTargetException thrown) {
      return Reply.aborted(thrown.getCause().getClass().getName(), thrown.getCause().getMessage());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot make the call " + call, e);
    }
  }

  @Override
  public SortedMap<String, String> state() {
    SortedMap<String, String> state = new TreeMap<>();
    world.entities().forEach(entity -> state.put(entity.toString(), StateText.of(entity)));
    return state;
  }
}
