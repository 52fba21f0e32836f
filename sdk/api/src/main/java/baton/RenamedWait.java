package baton;

import java.lang.annotation.ElementType;
import java.lang.annotation.Repeatable;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Sends the runs of this class that were stored at a wait which is gone to another of its waits.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@Repeatable(RenamedWait.All.class)
public @interface RenamedWait {
  String from();

  String to();

  /** Java needs this to repeat the annotation. */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.TYPE)
  @interface All {
    RenamedWait[] value();
  }
}
