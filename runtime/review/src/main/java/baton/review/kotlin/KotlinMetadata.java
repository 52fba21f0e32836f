package baton.review.kotlin;

import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import kotlin.metadata.KmClass;
import kotlin.metadata.jvm.JvmMetadataUtil;
import kotlin.metadata.jvm.KotlinClassMetadata;

/** Hands a class's {@code kotlin.Metadata} annotation to Kotlin's own reader. */
public final class KotlinMetadata {
  public static final String DESCRIPTOR = "Lkotlin/Metadata;";

  private KotlinMetadata() {}

  /** Empty unless the class file is that of a class or an object that Kotlin declares. */
  public static Optional<KmClass> classIn(byte[] classFile) {
    return ClassFile.of()
        .parse(classFile)
        .findAttribute(Attributes.runtimeVisibleAnnotations())
        .stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .filter(annotation -> annotation.className().equalsString(DESCRIPTOR))
        .findFirst()
        .flatMap(annotation -> read(elementsOf(annotation)))
        .map(read -> read instanceof KotlinClassMetadata.Class type ? type.getKmClass() : null);
  }

  /**
   * Reads the annotation's elements, whose arrays are given as lists. The result is empty if a tool
   * such as an obfuscator has damaged them. The class then counts as one of Java's.
   */
  public static Optional<KotlinClassMetadata> read(Map<String, Object> elements) {
    try {
      return Optional.of(
          KotlinClassMetadata.readLenient(
              JvmMetadataUtil.Metadata(
                  (Integer) elements.get("k"),
                  array(elements, "mv").mapToInt(Integer.class::cast).toArray(),
                  array(elements, "d1").toArray(String[]::new),
                  array(elements, "d2").toArray(String[]::new),
                  (String) elements.get("xs"),
                  (String) elements.get("pn"),
                  (Integer) elements.get("xi"))));
    } catch (IllegalArgumentException damaged) {
      return Optional.empty();
    }
  }

  private static Stream<?> array(Map<String, Object> elements, String name) {
    return ((List<?>) elements.getOrDefault(name, List.of())).stream();
  }

  private static Map<String, Object> elementsOf(Annotation annotation) {
    Map<String, Object> elements = new HashMap<>();
    annotation
        .elements()
        .forEach(each -> elements.put(each.name().stringValue(), valueOf(each.value())));
    return elements;
  }

  private static Object valueOf(AnnotationValue value) {
    return value instanceof AnnotationValue.OfArray array
        ? array.values().stream().map(KotlinMetadata::valueOf).toList()
        : ((AnnotationValue.OfConstant) value).resolvedValue();
  }
}
