package baton.cli;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;

/** Finds the links in a folder's Markdown that lead to no file or heading within that folder. */
final class DeadLinks {
  private static final Parser PARSER =
      Parser.builder().extensions(List.of(TablesExtension.create())).build();

  private DeadLinks() {}

  /** Returns each as {@code page: link}. Links to other sites are not followed. */
  static List<String> in(Path folder) throws IOException {
    Path root = folder.toRealPath();
    List<String> dead = new ArrayList<>();
    for (Path page : pagesUnder(root, root)) {
      for (String link : nodesOf(page).flatMap(DeadLinks::destination).toList()) {
        if (!leadsSomewhere(URI.create(link), page, root)) {
          dead.add(root.relativize(page) + ": " + link);
        }
      }
    }
    return dead;
  }

  /** What builds and benchmarks write is skipped, since other tests change it meanwhile. */
  private static List<Path> pagesUnder(Path folder, Path root) throws IOException {
    List<Path> pages = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder, "[!.]*")) {
      for (Path entry : entries) {
        if (entry.toString().endsWith(".md")) {
          pages.add(entry);
        } else if (Files.isDirectory(entry)
            && !entry.endsWith("target")
            && !entry.endsWith("node_modules")
            && !entry.equals(root.resolve("run"))) {
          pages.addAll(pagesUnder(entry, root));
        }
      }
    }
    return pages;
  }

  private static boolean leadsSomewhere(URI link, Path page, Path root) throws IOException {
    if (link.isAbsolute()) {
      return true;
    }
    Path target = link.getPath().isEmpty() ? page : page.resolveSibling(link.getPath()).normalize();
    return target.startsWith(root)
        && Files.exists(target)
        && (link.getFragment() == null || anchorsOf(target).contains(link.getFragment()));
  }

  private static Set<String> anchorsOf(Path page) throws IOException {
    return nodesOf(page).filter(Heading.class::isInstance).map(DeadLinks::anchor).collect(toSet());
  }

  /** GitHub makes an anchor by dropping a heading's punctuation, and hyphenating its words. */
  private static String anchor(Node heading) {
    String title = flatten(heading).flatMap(DeadLinks::literal).collect(joining());
    return title.toLowerCase(Locale.ROOT).replaceAll("(?U)[^\\w -]", "").replace(' ', '-');
  }

  private static Stream<String> destination(Node node) {
    return switch (node) {
      case Link link -> Stream.of(link.getDestination());
      case Image image -> Stream.of(image.getDestination());
      default -> Stream.empty();
    };
  }

  private static Stream<String> literal(Node node) {
    return switch (node) {
      case Text text -> Stream.of(text.getLiteral());
      case Code code -> Stream.of(code.getLiteral());
      default -> Stream.empty();
    };
  }

  private static Stream<Node> nodesOf(Path page) throws IOException {
    return flatten(PARSER.parse(Files.readString(page)));
  }

  private static Stream<Node> flatten(Node node) {
    Stream<Node> children =
        Stream.iterate(node.getFirstChild(), child -> child != null, Node::getNext);
    return Stream.concat(Stream.of(node), children.flatMap(DeadLinks::flatten));
  }
}
