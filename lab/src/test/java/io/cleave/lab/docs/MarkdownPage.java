package io.cleave.lab.docs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.IndentedCodeBlock;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;

/** What the tests need of a Markdown file: where its links lead, and its sections by the anchors that GitHub gives them. */
public final class MarkdownPage {
    private final List<String> links = new ArrayList<>();
    private final Set<String> anchors = new HashSet<>();
    private final Map<String, List<String>> indentedLines = new HashMap<>();

    MarkdownPage(String text) {
        Parser.builder().build().parse(text).accept(new Collector());
    }

    public static MarkdownPage read(Path file) throws IOException {
        return new MarkdownPage(Files.readString(file));
    }

    /** The destinations of links and images, as written. */
    List<String> links() {
        return links;
    }

    public Set<String> anchors() {
        return anchors;
    }

    /** The lines of a section's indented code blocks. */
    public List<String> codeUnder(String anchor) {
        return indentedLines.getOrDefault(anchor, List.of());
    }

    private static String textOf(Node node) {
        if (node instanceof Text text) {
            return text.getLiteral();
        }
        if (node instanceof Code code) {
            return code.getLiteral();
        }
        StringBuilder text = new StringBuilder();
        for (Node child = node.getFirstChild(); child != null; child = child.getNext()) {
            text.append(textOf(child));
        }
        return text.toString();
    }

    private final class Collector extends AbstractVisitor {
        private String section = "";

        @Override
        public void visit(Heading heading) {
            String anchor = textOf(heading)
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[^\\p{L}\\p{N}_ -]", "")
                    .replace(' ', '-');
            section = anchor;
            for (int repeat = 1; !anchors.add(section); repeat++) {
                section = anchor + "-" + repeat;
            }
            visitChildren(heading);
        }

        @Override
        public void visit(Link link) {
            links.add(link.getDestination());
            visitChildren(link);
        }

        @Override
        public void visit(Image image) {
            links.add(image.getDestination());
        }

        @Override
        public void visit(IndentedCodeBlock block) {
            indentedLines
                    .computeIfAbsent(section, unused -> new ArrayList<>())
                    .addAll(block.getLiteral().lines().toList());
        }
    }
}
