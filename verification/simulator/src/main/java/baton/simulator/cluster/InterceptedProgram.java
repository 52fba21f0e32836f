package baton.simulator.cluster;

import baton.abi.EntityType;
import baton.steps.Host;
import baton.steps.Runner;
import baton.steps.program.Program;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;

/** Lets a test watch, delay or fail the calls that a scheduler makes to a program's runners. */
public record InterceptedProgram(Program program, Interceptor interceptor) implements Program {
  /** Stands in for each call. To let the call happen, it invokes the method on the runner. */
  public interface Interceptor {
    Object call(Runner runner, Method method, Object[] arguments)
        throws ReflectiveOperationException;
  }

  @Override
  public List<EntityType> entityTypes() {
    return program.entityTypes();
  }

  @Override
  public Runner newRunner(Host host) {
    Runner runner = program.newRunner(host);
    InvocationHandler handler =
        (_, method, arguments) -> interceptor.call(runner, method, arguments);
    return (Runner)
        Proxy.newProxyInstance(
            Runner.class.getClassLoader(), new Class<?>[] {Runner.class}, handler);
  }
}
