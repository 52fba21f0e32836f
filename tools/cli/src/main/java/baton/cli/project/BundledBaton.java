package baton.cli.project;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.Entity;
import baton.client.BatonClient;
import baton.compiler.Compiler;
import baton.maven.Jdks;
import baton.review.Compatibility;
import baton.steps.program.Program;
import baton.testkit.Testkit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Writes the running Baton's API, client, testkit and plugin as a Maven repository. Their version
 * ends in a digest of their contents, since Maven caches a version for ever and Baton is built from
 * source.
 */
final class BundledBaton {
  private static final Map<String, Class<?>> A_CLASS_OF_MODULE =
      Map.of(
          "sdk/api", Entity.class,
          "runtime/steps", Program.class,
          "runtime/review", Compatibility.class,
          "tools/compiler", Compiler.class,
          "sdk/client", BatonClient.class,
          "sdk/testkit", Testkit.class,
          "sdk/maven-plugin", Jdks.class);
  private static final String PLUGIN_DESCRIPTOR = "META-INF/maven/plugin.xml";
  private static final Pattern FIRST_VERSION = Pattern.compile("<version>(.*?)</version>");

  /** Each by its artifact's name. */
  private final SortedMap<String, String> poms = new TreeMap<>();

  private final SortedMap<String, SortedMap<String, byte[]>> files = new TreeMap<>();

  /** Where a release keeps its jars of sources and Javadoc. A clone has none. */
  private final Path sources;

  BundledBaton(Path home) throws IOException {
    sources = home.resolve("sources");
    poms.put("baton", pom("pom.xml"));
    for (Map.Entry<String, Class<?>> module : A_CLASS_OF_MODULE.entrySet()) {
      String artifact = "baton-" + Path.of(module.getKey()).getFileName();
      poms.put(artifact, pom(module.getKey() + "/pom.xml"));
      files.put(artifact, filesBeside(module.getValue()));
    }
  }

  /** Returns the version to depend on. */
  String copyTo(Path repository) throws IOException {
    String version = version();
    for (Map.Entry<String, String> pom : poms.entrySet()) {
      String artifact = pom.getKey();
      Path folder = Files.createDirectories(repository.resolve("dev/baton", artifact, version));
      String name = artifact + "-" + version;
      write(folder.resolve(name + ".pom"), withVersion(pom.getValue(), version));
      if (files.containsKey(artifact)) {
        write(folder.resolve(name + ".jar"), jarOf(files.get(artifact), version));
      }
      for (String ending : List.of("-sources.jar", "-javadoc.jar")) {
        Path attached = sources.resolve(artifact + "-" + declaredVersion() + ending);
        if (Files.exists(attached)) {
          write(folder.resolve(name + ending), Files.readAllBytes(attached));
        }
      }
    }
    return version;
  }

  /** This module's build copies the poms among its resources, since a release has no sources. */
  private static String pom(String path) throws IOException {
    try (InputStream in = BundledBaton.class.getResourceAsStream("poms/" + path)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private String version() {
    MessageDigest digest = sha1();
    poms.values().forEach(pom -> digest.update(pom.getBytes(UTF_8)));
    files.values().forEach(module -> module.values().forEach(digest::update));
    return declaredVersion() + "-" + HexFormat.of().formatHex(digest.digest(), 0, 5);
  }

  private String declaredVersion() {
    Matcher declared = FIRST_VERSION.matcher(poms.get("baton"));
    if (!declared.find()) {
      throw new IllegalStateException("Baton's pom.xml has no version");
    }
    return declared.group(1);
  }

  /** In each of these files, the first version is Baton's own. */
  private static byte[] withVersion(String xml, String version) {
    return FIRST_VERSION
        .matcher(xml)
        .replaceFirst("<version>" + version + "</version>")
        .getBytes(UTF_8);
  }

  private static byte[] jarOf(Map<String, byte[]> files, String version) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream jar = new ZipOutputStream(bytes)) {
      for (Map.Entry<String, byte[]> file : files.entrySet()) {
        jar.putNextEntry(new ZipEntry(file.getKey()));
        boolean isDescriptor = file.getKey().equals(PLUGIN_DESCRIPTOR);
        byte[] content = file.getValue();
        jar.write(isDescriptor ? withVersion(new String(content, UTF_8), version) : content);
      }
    }
    return bytes.toByteArray();
  }

  private static SortedMap<String, byte[]> filesBeside(Class<?> type) throws IOException {
    Path location =
        Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
    if (Files.isDirectory(location)) {
      return filesIn(location);
    }
    try (FileSystem jar = FileSystems.newFileSystem(location)) {
      return filesIn(jar.getPath("/"));
    }
  }

  private static SortedMap<String, byte[]> filesIn(Path root) throws IOException {
    SortedMap<String, byte[]> found = new TreeMap<>();
    try (Stream<Path> all = Files.walk(root)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        String name = root.relativize(file).toString();
        if (!name.startsWith("META-INF/maven/dev.baton/")) {
          found.put(name, Files.readAllBytes(file));
        }
      }
    }
    return found;
  }

  private static void write(Path file, byte[] content) throws IOException {
    Files.write(file, content);
    String checksum = HexFormat.of().formatHex(sha1().digest(content));
    Files.writeString(file.resolveSibling(file.getFileName() + ".sha1"), checksum);
  }

  private static MessageDigest sha1() {
    try {
      return MessageDigest.getInstance("SHA-1");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java has SHA-1", e);
    }
  }
}
