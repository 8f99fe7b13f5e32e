package io.cleave.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.FormatLevel;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A later version of Cleave, made by patching a few of this one's sources and putting their classes first on the class
 * path. It changes formats in each of the ways that {@code docs/internals/formats.md} allows.
 *
 * <ul>
 *   <li>At any level, heartbeats have a new field, and a new kind of message goes with them.
 *   <li>At {@link #LEVEL}, log entries have a new header, and every commit has a new kind of change.
 * </ul>
 *
 * <p>If an edit to the code moves a patch's anchor, the test fails and names it. Choose another that does the same.
 */
final class NextVersion {
    static final int LEVEL = FormatLevel.newest() + 1;
    static final String WROTE_NEW_ENTRY = "next version: wrote an entry in format 2";
    static final String READ_NEW_ENTRY = "next version: read an entry in format 2";

    /** What the patches share. Writing field 900 as an unknown one gives the bytes that a changed schema would. */
    private static final String SUPPORT = """
            package next;

            import com.google.protobuf.ByteString;
            import com.google.protobuf.Message;
            import com.google.protobuf.UnknownFieldSet;

            public class Next {
                public static final UnknownFieldSet NEW_FIELD = UnknownFieldSet.newBuilder()
                        .addField(900, UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.EMPTY).build())
                        .build();
                private static final java.util.Set<String> SAID = java.util.concurrent.ConcurrentHashMap.newKeySet();
                public static volatile int level = 1;

                public static boolean isNew(Message message) {
                    return message.getUnknownFields().hasField(900);
                }

                /** The rehearsal at a node's start writes and reads entries too, which proves nothing. */
                public static void sayOnce(String line) {
                    if (!SAID.contains(line)
                            && StackWalker.getInstance().walk(all -> all.noneMatch(
                                    frame -> frame.getClassName().contains("JitWarmup")))
                            && SAID.add(line)) {
                        System.err.println(line);
                    }
                }
            }
            """;

    /** Source text, by file name. */
    private final Map<String, String> sources = new HashMap<>(Map.of("Next.java", SUPPORT));

    private NextVersion() {}

    /** Returns the JVM options that make a server process run it. */
    static List<String> buildIn(Path folder) throws IOException {
        NextVersion next = new NextVersion();
        next.readTheNextLevel();
        next.changePeerMessages();
        next.changeLogEntries();
        next.changeCommits();
        return next.compile(folder);
    }

    private void readTheNextLevel() throws IOException {
        insertAfter("FormatLevel", "public static int newest() {", "if (true) return %d;".formatted(LEVEL));
        insertAfter("FolderFormat", "void raiseTo(int newLevel) {", "next.Next.level = newLevel;");
    }

    private void changePeerMessages() throws IOException {
        insertAfter("ControlMapper", "ControlProto.Heartbeat.newBuilder()", ".setUnknownFields(next.Next.NEW_FIELD)");
        insertAfter("Control", "interface Control extends Message {", "record Greeting() implements Control {}");
        insertAfter("ControlMapper", "var proto = ControlProto.Control.newBuilder();", """
                if (control instanceof Control.Greeting) return proto.setUnknownFields(next.Next.NEW_FIELD).build();
                """);
        insertAfter("ControlMapper", "fromProto(ControlProto.Control proto) {", """
                if (next.Next.isNew(proto)) return new Control.Greeting();
                """);
        insertAfter("Peers", "public void send(Address to, Message message) {", """
                if (message instanceof io.cleave.core.protocol.Control.Heartbeat) {
                    send(to, new io.cleave.core.protocol.Control.Greeting());
                }
                """);
    }

    /** Format 2 has the header's three numbers in reverse order. */
    private void changeLogEntries() throws IOException {
        insertAfter("EntryHeader", "void fillIn(ByteWriter entry) {", """
                if (formatLevel >= %d) {
                    next.Next.sayOnce("%s");
                    entry.setInt32(0, 2 << 24);
                    entry.setInt64(1, replayFrom);
                    entry.setInt64(9, wallMillis);
                    entry.setInt64(17, stamp);
                    return;
                }
                """.formatted(LEVEL, WROTE_NEW_ENTRY));
        insertAfter("EntryHeader", "int format = in.int8();", """
                if (format == 2) {
                    next.Next.sayOnce("%s");
                    long replayFrom = in.int64(), wallMillis = in.int64(), stamp = in.int64();
                    return new EntryHeader(%d, stamp, wallMillis, replayFrom);
                }
                """.formatted(READ_NEW_ENTRY, LEVEL));
    }

    private void changeCommits() throws IOException {
        insertAfter("CommitMapper", "CommitProto.Commit.newBuilder()", """
                .addAllChanges(next.Next.level < %d
                        ? java.util.List.of()
                        : java.util.List.of(CommitProto.Change.newBuilder().setUnknownFields(next.Next.NEW_FIELD).build()))
                """.formatted(LEVEL));
        insertAfter(
                "CommitMapper", "proto.getChangesList()", ".stream().filter(each -> !next.Next.isNew(each)).toList()");
    }

    private void insertAfter(String type, String anchor, String addition) throws IOException {
        String file = type + ".java";
        String source = sources.containsKey(file) ? sources.get(file) : shippedSource(file);
        assertThat(source).as("the anchor of a patch to %s", file).containsOnlyOnce(anchor);
        sources.put(file, source.replace(anchor, anchor + addition));
    }

    private static String shippedSource(String file) throws IOException {
        try (Stream<Path> core = Files.walk(Path.of("../core/src/main/java"));
                Stream<Path> server = Files.walk(Path.of("../server/src/main/java"))) {
            List<Path> found = Stream.concat(core, server)
                    .filter(path -> path.endsWith(file))
                    .toList();
            assertThat(found).as("sources named %s", file).hasSize(1);
            return Files.readString(found.get(0));
        }
    }

    private List<String> compile(Path folder) throws IOException {
        Path classes = Files.createDirectories(folder.resolve("classes"));
        String shipped = System.getProperty("java.class.path");
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-cp", shipped, "-d", classes.toString()));
        for (Map.Entry<String, String> source : sources.entrySet()) {
            arguments.add(Files.writeString(folder.resolve(source.getKey()), source.getValue())
                    .toString());
        }
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments.toArray(String[]::new));
        assertThat(exitCode)
                .as("compiling the next version:%n%s", errors.toString(StandardCharsets.UTF_8))
                .isZero();
        String classPath = "-cp \"" + classes + File.pathSeparator + shipped + "\"";
        return List.of("@" + Files.writeString(folder.resolve("jvm-options"), classPath));
    }
}
