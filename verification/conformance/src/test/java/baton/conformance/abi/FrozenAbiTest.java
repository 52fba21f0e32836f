package baton.conformance.abi;

import static org.assertj.core.api.Assertions.assertThat;

import baton.Entity;
import baton.abi.charges.Allocation;
import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import baton.abi.util.StoredStandIns;
import baton.compiler.Compiler;
import baton.compiler.diagnostics.CompileFailed;
import baton.conformance.corpus.Corpus;
import baton.conformance.corpus.CorpusApplication;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * A cluster's log holds compiled jars, and replays them under every later version of Baton. Its
 * stored state holds tags, and names of classes and fields. {@code frozen-abi.txt} lists all of
 * Baton that either may name, and no line may ever leave it.
 *
 * <p>When the compiler begins to name something new, run this test with {@code
 * -Dbaton.abi.extend=true}, which only adds lines to the list.
 */
class FrozenAbiTest {
  private static final Path LIST = Path.of("src/test/resources/frozen-abi.txt");

  /** An internal name, by itself or in a descriptor. */
  private static final Pattern BATON_CLASS =
      Pattern.compile("(?<=^|L)baton/(?:[a-z]+/)*[A-Z][\\w$]*");

  /** The compiler copies these into each jar that needs them, and renames their package. */
  private static final String SUBSTITUTES = "baton.compiler.library.";

  private static final Set<String> PASSED_AROUND =
      Set.of("baton.abi.Cell", "baton.abi.meter.Meter", "baton.abi.journal.Journal");

  /** The classes that are named in compiled code, apart from those in its own jar. */
  private static final SortedSet<String> NAMED = new TreeSet<>();

  private static final SortedSet<Reference> REFERENCES =
      new TreeSet<>(Comparator.comparing(Reference::toString));

  private static final SortedSet<String> FROZEN = new TreeSet<>();

  private record Reference(String owner, String signature) {}

  /**
   * The corpus shows what the compiler emits. Since no corpus has everything, this adds what it
   * could emit: the API, every charge and stand-in, and every class that its own code mentions as a
   * constant.
   */
  @BeforeAll
  static void findWhatCompiledCodeNames() throws IOException {
    Corpus.load().parallelStream()
        .filter(application -> !application.source().mayBeRefused())
        .map(FrozenAbiTest::compile)
        .forEachOrdered(FrozenAbiTest::noteJar);
    for (ClassModel model : classesBeside(Compiler.class, "baton/compiler/")) {
      if (nameOf(model.thisClass()).startsWith(SUBSTITUTES)) {
        noteClass(model, Set.of());
      } else {
        classConstantsIn(model).forEach(NAMED::add);
      }
    }
    NAMED.removeIf(name -> name.startsWith("baton.compiler."));
    REFERENCES.removeIf(reference -> reference.owner().startsWith("baton.compiler."));
    notePublicClassesBeside(Entity.class);
    NAMED.removeIf(name -> name.startsWith("baton.description.")); // It only shares the API's jar.
    notePublicClassesBeside(Allocation.class);
    new StoredStandIns().blanks().forEach(blank -> NAMED.add(blank.get().getClass().getName()));

    FROZEN.addAll(Files.readAllLines(LIST));
    if (Boolean.getBoolean("baton.abi.extend")) {
      presentLines(NAMED).stream().filter(FrozenAbiTest::mustBeFrozen).forEach(FROZEN::add);
      Files.write(LIST, FROZEN);
    }
  }

  @Test
  void nothingThatIsFrozenHasBeenRemovedOrChanged() throws IOException {
    SortedSet<String> lost = new TreeSet<>(FROZEN);
    lost.removeAll(presentLines(frozenClasses()));
    assertThat(lost).as("what old jars or stored state may rely on").isEmpty();
  }

  @Test
  void noFrozenClassHasGainedAnAbstractMethodThatOldJarsLack() throws IOException {
    assertThat(presentLines(frozenClasses()))
        .filteredOn(line -> line.contains(Signatures.MUST_IMPLEMENT) && !FROZEN.contains(line))
        .isEmpty();
  }

  @Test
  void compiledCodeNamesOnlyTheApiAndTheAbi() {
    assertThat(NAMED)
        .contains("baton.abi.run.Frame", "baton.abi.run.Logs", "baton.abi.jdk.Buffers")
        .filteredOn(name -> !name.matches("baton\\.(abi\\..*|[A-Z][\\w$]*)"))
        .isEmpty();
  }

  @Test
  void allThatCompiledCodeNamesIsFrozen() {
    assertThat(frozenClasses()).containsAll(NAMED);
    assertThat(REFERENCES).isNotEmpty().filteredOn(reference -> !isFrozen(reference)).isEmpty();
  }

  /** Of a class that compiled code mostly just passes around, only what it does call is frozen. */
  private static boolean mustBeFrozen(String line) {
    String[] words = line.split(" ", 3);
    return !PASSED_AROUND.contains(words[0])
        || !words[1].matches("member|static")
        || REFERENCES.contains(new Reference(words[0], words[2]));
  }

  private static boolean isFrozen(Reference reference) {
    return FROZEN.contains(Signatures.lineOf(reference.owner(), false, reference.signature()))
        || FROZEN.contains(Signatures.lineOf(reference.owner(), true, reference.signature()))
        || Signatures.isDeclaredByTheJdk(load(reference.owner()), reference.signature());
  }

  private static SortedSet<String> frozenClasses() {
    SortedSet<String> names = new TreeSet<>();
    FROZEN.stream()
        .filter(line -> line.endsWith(" class") || line.endsWith(" interface"))
        .forEach(line -> names.add(line.substring(0, line.indexOf(' '))));
    return names;
  }

  /** What the list would say if it were written now, for those classes and for stored state. */
  private static SortedSet<String> presentLines(Set<String> classes) throws IOException {
    SortedSet<String> lines = new TreeSet<>();
    for (String name : classes) {
      lines.addAll(Signatures.of(load(name), type -> classes.contains(type.getName())));
    }
    CodecTable.builtInTags()
        .forEach((type, tag) -> lines.add(type.getName() + " is stored as tag " + tag));
    for (ClassModel model : classesBeside(Compiler.class, SUBSTITUTES.replace('.', '/'))) {
      Class<?> substitute = load(nameOf(model.thisClass()));
      String stored = substitute.getName().replace(SUBSTITUTES, "baton.library.");
      lines.add(stored + " is stored by name");
      StoredClasses.fieldsOf(substitute)
          .forEach(
              (name, field) ->
                  lines.add(stored + " stores " + name + " " + field.getType().getSimpleName()));
    }
    return lines;
  }

  private static List<ClassModel> compile(CorpusApplication application) {
    List<ClassModel> classes = new ArrayList<>();
    try (var jar =
        new ZipInputStream(new ByteArrayInputStream(Compiler.compile(application.application())))) {
      for (ZipEntry entry = jar.getNextEntry(); entry != null; entry = jar.getNextEntry()) {
        if (entry.getName().endsWith(".class")) {
          classes.add(ClassFile.of().parse(jar.readAllBytes()));
        }
      }
    } catch (CompileFailed refused) {
      assertThat(application.isOrdinary()).as("%s: %s", application.name(), refused).isFalse();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return classes;
  }

  private static void noteJar(List<ClassModel> classes) {
    Set<String> own = new TreeSet<>();
    classes.forEach(model -> own.add(nameOf(model.thisClass())));
    classes.forEach(model -> noteClass(model, own));
  }

  private static void noteClass(ClassModel model, Set<String> own) {
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof Utf8Entry text) {
        batonClassesIn(text.stringValue()).filter(name -> !own.contains(name)).forEach(NAMED::add);
      } else if (entry instanceof MemberRefEntry member
          && nameOf(member.owner()).startsWith("baton.")
          && !own.contains(nameOf(member.owner()))) {
        REFERENCES.add(new Reference(nameOf(member.owner()), member.name() + " " + member.type()));
      }
    }
  }

  /**
   * The compiler names a class in its output by a literal, or by a string such as "baton/Entity".
   */
  private static Stream<String> classConstantsIn(ClassModel model) {
    return model.methods().stream()
        .flatMap(method -> method.code().stream())
        .flatMap(code -> code.elementStream())
        .flatMap(
            element ->
                element instanceof ConstantInstruction constant
                    ? Stream.of(constant.constantValue())
                    : Stream.empty())
        .map(value -> value instanceof ClassDesc type ? type.descriptorString() : value.toString())
        .flatMap(FrozenAbiTest::batonClassesIn)
        .filter(name -> !name.matches("baton\\.(generated|library)\\..*"));
  }

  private static Stream<String> batonClassesIn(String text) {
    return BATON_CLASS.matcher(text).results().map(found -> found.group().replace('/', '.'));
  }

  private static void notePublicClassesBeside(Class<?> member) throws IOException {
    for (ClassModel model : classesBeside(member, member.getPackageName().replace('.', '/'))) {
      Class<?> type = load(nameOf(model.thisClass()));
      if (Modifier.isPublic(type.getModifiers()) && type.getEnclosingClass() == null) {
        NAMED.add(type.getName());
      }
    }
  }

  /** The classes beneath that folder, in the jar or directory that the member came from. */
  private static List<ClassModel> classesBeside(Class<?> member, String folder) throws IOException {
    Path source =
        Path.of(URI.create(member.getProtectionDomain().getCodeSource().getLocation().toString()));
    if (Files.isDirectory(source)) {
      return classesBeneath(source.resolve(folder));
    }
    try (FileSystem jar = FileSystems.newFileSystem(source)) {
      return classesBeneath(jar.getPath(folder));
    }
  }

  private static List<ClassModel> classesBeneath(Path folder) throws IOException {
    List<ClassModel> classes = new ArrayList<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file :
          files.filter(path -> path.toString().matches(".*/\\w[\\w$]*\\.class")).toList()) {
        classes.add(ClassFile.of().parse(file));
      }
    }
    return classes;
  }

  private static String nameOf(ClassEntry type) {
    return type.asInternalName().replace('/', '.');
  }

  private static Class<?> load(String name) {
    try {
      return Class.forName(name, false, FrozenAbiTest.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new AssertionError("Old jars or stored state may name " + name + ", which is gone.", e);
    }
  }
}
