package baton.client;

import java.io.Serializable;

/**
 * The types of the method references that {@link Call#of} takes. They are never run. Being
 * serializable makes the JVM remember which method each one names.
 */
public final class Workflows {
  private Workflows() {}

  public interface Returning0<R> extends Serializable {
    R run() throws Exception;
  }

  public interface Void0 extends Serializable {
    void run() throws Exception;
  }

  public interface Returning1<A, R> extends Serializable {
    R run(A a) throws Exception;
  }

  public interface Void1<A> extends Serializable {
    void run(A a) throws Exception;
  }

  public interface Returning2<A, B, R> extends Serializable {
    R run(A a, B b) throws Exception;
  }

  public interface Void2<A, B> extends Serializable {
    void run(A a, B b) throws Exception;
  }

  public interface Returning3<A, B, C, R> extends Serializable {
    R run(A a, B b, C c) throws Exception;
  }

  public interface Void3<A, B, C> extends Serializable {
    void run(A a, B b, C c) throws Exception;
  }

  public interface Returning4<A, B, C, D, R> extends Serializable {
    R run(A a, B b, C c, D d) throws Exception;
  }

  public interface Void4<A, B, C, D> extends Serializable {
    void run(A a, B b, C c, D d) throws Exception;
  }

  public interface Returning5<A, B, C, D, E, R> extends Serializable {
    R run(A a, B b, C c, D d, E e) throws Exception;
  }

  public interface Void5<A, B, C, D, E> extends Serializable {
    void run(A a, B b, C c, D d, E e) throws Exception;
  }

  public interface Returning6<A, B, C, D, E, F, R> extends Serializable {
    R run(A a, B b, C c, D d, E e, F f) throws Exception;
  }

  public interface Void6<A, B, C, D, E, F> extends Serializable {
    void run(A a, B b, C c, D d, E e, F f) throws Exception;
  }
}
