package baton.benchmarks;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each package counts by itself, so a cycle between a package and its subpackage fails too. */
class PackageCyclesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "runtime/engine",
        "runtime/server",
        "verification/simulator",
        "sdk/client",
        "sdk/maven-plugin",
        "tools/command",
        "runtime/log-node",
        "tools/cli",
        "examples/workloads",
        "verification/conformance",
        "benchmarks"
      })
  void noPackageDependsOnItselfThroughOthers(String module) {
    Path built = Path.of(System.getProperty("baton.home"), module, "target/classes");
    slices()
        .matching("(**)")
        .should()
        .beFreeOfCycles()
        .check(new ClassFileImporter().importPath(built));
  }
}
