package baton.engine.cluster.format;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The 16 bits that identify a record among those of its sealed interface. Without this annotation
 * they are a hash of the record's simple name, so a logged record that is renamed must state the
 * tag that it had.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Tag {
  int value();
}
