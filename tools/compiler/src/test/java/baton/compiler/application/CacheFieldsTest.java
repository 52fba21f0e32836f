package baton.compiler.application;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/**
 * The compiler and the plain run both hide what {@link CacheFields} names, so comparing the two
 * cannot show that it names too much. These expectations are written by hand.
 */
class CacheFieldsTest {
  static final class Sample {
    private transient String cache;
    private transient String readTwice;
    private int hash;
    private String notTransient;
    transient String notPrivate;
    private transient String readElsewhere;
    private transient String fromArgument;
    private transient String notReturned;
    private transient int counter;

    String cache() {
      if (cache == null) {
        cache = toString();
      }
      return cache;
    }

    String readTwice() {
      String result = readTwice;
      if (readTwice == null) {
        result = toString();
        readTwice = result;
      }
      return result;
    }

    String notTransient() {
      if (notTransient == null) {
        notTransient = toString();
      }
      return notTransient;
    }

    String notPrivate() {
      if (notPrivate == null) {
        notPrivate = toString();
      }
      return notPrivate;
    }

    String readElsewhere() {
      if (readElsewhere == null) {
        readElsewhere = toString();
      }
      return readElsewhere;
    }

    boolean wasRead() {
      return readElsewhere != null;
    }

    String fromArgument(String first) {
      if (fromArgument == null) {
        fromArgument = first;
      }
      return fromArgument;
    }

    String notReturned() {
      if (notReturned == null) {
        notReturned = toString();
        return "first";
      }
      return notReturned;
    }

    int next() {
      return ++counter;
    }

    @Override
    public int hashCode() {
      if (hash == 0) {
        hash = "sample".hashCode();
      }
      return hash;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Sample;
    }
  }

  @Test
  void anApplicationsCacheIsPrivateTransientAndSeenOnlyThroughItsGetter() throws IOException {
    assertThat(cachesOfSample(true)).containsExactly("cache", "readTwice");
  }

  @Test
  void aDependencysHashNeedNotBeTransient() throws IOException {
    assertThat(cachesOfSample(false)).containsExactly("cache", "readTwice", "hash");
  }

  private static List<String> cachesOfSample(boolean isOwn) throws IOException {
    ClassNode type = new ClassNode();
    new ClassReader(Sample.class.getName()).accept(type, ClassReader.SKIP_FRAMES);
    return CacheFields.of(type, isOwn).stream().map(field -> field.name).toList();
  }
}
