package baton.benchmarks;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.serving.Ordering;
import baton.engine.cluster.serving.Scheduler;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.Source;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules in ARCHITECTURE.md's table of modules, tested here since every module is built. */
class ModuleRulesTest {
  private record Module(String folder, String packages) {}

  private static final Path HOME = Path.of(System.getProperty("baton.home"));

  /** Each may use only those before it. */
  private static final List<Module> PRODUCT =
      List.of(
          new Module("sdk/api", "[baton|baton.description]"),
          new Module("runtime/steps", "baton.[steps|abi].."),
          new Module("runtime/review", "baton.review.."),
          new Module("tools/compiler", "baton.compiler.."),
          new Module("runtime/engine", "baton.engine.."),
          new Module("runtime/server", "baton.server.."),
          new Module("verification/simulator", "baton.simulator.."),
          new Module("sdk/client", "baton.client.."),
          new Module("sdk/testkit", "baton.testkit.."),
          new Module("sdk/maven-plugin", "baton.maven.."),
          new Module("tools/command", "baton.command.."),
          new Module("runtime/log-node", "baton.lognode.."),
          new Module("tools/cli", "baton.cli.."));

  private static final List<String> APPLICATIONS_AND_DRIVERS =
      List.of(
          "baton.benchmarks..",
          "baton.conformance..",
          "baton.workloads..",
          "kestrel..",
          "transfers..",
          "tpcc..",
          "chains..",
          "loops..");

  private static final JavaClasses CLASSES =
      new ClassFileImporter().importPaths(PRODUCT.stream().map(ModuleRulesTest::built).toList());

  @Test
  void eachModuleKeepsToItsOwnPackages() {
    for (Module module : PRODUCT) {
      classes()
          .that(describe("are in " + module.folder(), type -> isBuiltBy(module, type.getSource())))
          .should()
          .resideInAPackage(module.packages())
          .check(CLASSES);
    }
  }

  @Test
  void eachModuleUsesOnlyThoseAboveIt() {
    for (int index = 0; index < PRODUCT.size(); index++) {
      Stream<String> below = PRODUCT.stream().skip(index + 1).map(Module::packages);
      mayNotUse(
          PRODUCT.get(index).packages(),
          Stream.concat(below, APPLICATIONS_AND_DRIVERS.stream()).toArray(String[]::new));
    }
  }

  /** Each package is a slice, and a subpackage is one apart from its parent. */
  @Test
  void thePackagesOfTheCompilerAndOfWhatItsCodeRunsOnHaveNoCycles() {
    slices()
        .matching("(**)")
        .should()
        .beFreeOfCycles()
        .check(
            CLASSES.that(
                resideInAnyPackage(
                    "baton",
                    "baton.abi..",
                    "baton.steps..",
                    "baton.review..",
                    "baton.compiler..",
                    "baton.testkit..")));
  }

  @Test
  void theApiDependsOnNothing() {
    classes()
        .that()
        .resideInAnyPackage("baton", "baton.description")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage("baton", "baton.description", "java..")
        .check(CLASSES);
  }

  @Test
  void theCommandLineDoesNotUseTheLogNodeThatItLacksAtRunTime() {
    mayNotUse("baton.cli..", "baton.lognode..", "kafka..", "scala..");
  }

  @Test
  void theEngineDoesNotKnowTheCompiler() {
    mayNotUse("baton.engine..", "baton.compiler..", "org.objectweb.asm..");
  }

  @Test
  void theRestOfTheProductReachesTheActorsOnlyThroughTheScheduler() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "baton.engine.scheduler..",
            "baton.engine.cluster.serving..",
            "baton.simulator.scheduler..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("baton.engine.scheduler..", "baton.engine.cluster.serving..")
                .and(not(belongToAnyOf(Scheduler.class, Ordering.class))))
        .check(CLASSES);
  }

  @Test
  void theEngineTouchesNoThreadsSocketsOrDisks() {
    mayNotUse(
        "baton.engine..",
        "java.net..",
        "java.nio.channels..",
        "java.nio.file..",
        "java.util.concurrent..",
        "io.netty..",
        "org.apache.kafka..");
    noClasses()
        .that()
        .resideInAPackage("baton.engine..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(lang\\.(Thread|Process).*|util\\.Timer.*|io\\.(File|RandomAccessFile).*)")
        .check(CLASSES);
  }

  @Test
  void theEngineReadsNoClockAndNoChance() {
    noClasses()
        .that()
        .resideInAPackage("baton.engine..")
        .should()
        .accessTargetWhere(describe("is a clock or chance", ModuleRulesTest::isClockOrChance))
        .check(CLASSES);
  }

  @Test
  void theProductDoesNotNameItsFirstUser() throws IOException {
    for (Module module : PRODUCT) {
      try (Stream<Path> files = Files.walk(HOME.resolve(module.folder()).resolve("src/main"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          String text = new String(Files.readAllBytes(file), ISO_8859_1).toLowerCase(Locale.ROOT);
          assertThat(text.contains("kestrel")).as("%s names Kestrel", file).isFalse();
        }
      }
    }
  }

  private static boolean isClockOrChance(JavaAccess<?> access) {
    return access
        .getTarget()
        .getFullName()
        .matches(
            "java\\.(lang\\.System\\.(nanoTime|currentTimeMillis)|time\\..*\\.(now|system\\w*)"
                + "|lang\\.Math\\.random|util\\.UUID\\.randomUUID|security\\.SecureRandom\\..*)\\(.*"
                + "|java\\.util\\.(Splittable)?Random\\.<init>\\(\\)");
  }

  private static void mayNotUse(String user, String... packages) {
    noClasses()
        .that()
        .resideInAPackage(user)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(packages)
        .check(CLASSES);
  }

  private static boolean isBuiltBy(Module module, Optional<Source> source) {
    return Path.of(source.orElseThrow().getUri()).startsWith(built(module));
  }

  private static Path built(Module module) {
    return HOME.resolve(module.folder()).resolve("target/classes");
  }
}
