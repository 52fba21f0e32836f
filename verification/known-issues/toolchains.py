"""The compilers and packages that some tests need besides Baton."""
import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Callable, Iterator
from unittest.mock import patch

from harness.host import HOME, run
from rig import new_folder, write

CLASS_PATH = f"{HOME}/target/lib/*"


def java_home() -> str:
    return subprocess.check_output(["bash", "-c", 'source "$0"; echo "$JAVA_HOME"', HOME / "bin/jdk.sh"], text=True).strip()


def jdk(tool: str, *words: object) -> str:
    return subprocess.check_output([f"{java_home()}/bin/{tool}", *map(str, words)], text=True)


def maven(name: str, artifact: str) -> Callable[[Path], None]:
    """A download that leaves the class path of `group:artifact:version` in the file of that name."""
    def download(folder: Path) -> None:
        coordinates = "<groupId>{}</groupId><artifactId>{}</artifactId><version>{}</version>".format
        pom = write(f"{folder}/maven/pom.xml", f"<project><modelVersion>4.0.0</modelVersion>{coordinates('test', 'test', 1)}<dependencies>"
                    f"<dependency>{coordinates(*artifact.split(':'))}</dependency></dependencies></project>")
        run("mvn", "-q", "-B", "-f", pom, "dependency:build-classpath", f"-Dmdep.outputFile={folder / name}")
    return download


KOTLIN = maven("kotlin.path", "org.jetbrains.kotlin:kotlin-compiler-embeddable:2.1.21")


def kotlin(source: str) -> str:
    """Compiles one file as the pom of `baton new --kotlin` does, and returns the application's class path."""
    folder, compiler = new_folder(), Path("kotlin.path").read_text()
    library, api = next(each for each in compiler.split(":") if "kotlin-stdlib" in each), next(HOME.glob("target/lib/baton-api-*.jar"))
    jdk("java", "-XX:TieredStopAtLevel=1", "-cp", compiler, "org.jetbrains.kotlin.cli.jvm.K2JVMCompiler", "-no-stdlib", "-no-reflect",
        "-jvm-target", 17, "-java-parameters", "-cp", f"{library}:{api}", "-d", f"{folder}/classes",
        write(f"{folder}/Shop.kt", "package shop\nimport baton.*\n" + source))
    return f"{folder}/classes:{library}"


def typescript_client(folder: Path) -> None:
    """A download that builds the client in the folder `sdk`."""
    shutil.copytree(HOME / "sdk/typescript", folder / "sdk", ignore=shutil.ignore_patterns("node_modules", "dist"))
    run("npm", "ci", "--silent", cwd=folder / "sdk")
    run("node", "node_modules/typescript/bin/tsc", cwd=folder / "sdk")


@contextmanager
def slow_syncs(delay_millis: int = 0, stall_file: str = "") -> Iterator[None]:
    """Gives slow_syncs.c to the nodes that start meanwhile."""
    library = f"{new_folder()}/slow_syncs.so"
    run("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_syncs.c"))
    with patch.dict(os.environ, LD_PRELOAD=library, SYNC_DELAY_MILLIS=str(delay_millis), SYNC_STALL_FILE=stall_file):
        yield
