package io.cleave.server.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageOrBuilder;
import io.cleave.core.Examples;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.format.Format;
import io.cleave.core.proto.MessageProto;
import io.cleave.core.protocol.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Pins every {@link Format}. The examples name no fields or cases, so renaming those needs no new ones. */
class MessageExamplesTest {
    @ParameterizedTest
    @MethodSource("io.cleave.server.format.ShippedFormat#all")
    void theExamplesCoverTheTypeAndKeepTheirMeaning(ShippedFormat shipped) throws IOException {
        Format<Object> format = shipped.format();
        String file = fileOf(shipped);
        List<?> specimens = Specimens.of(shipped.type());
        regenerate(file, format, specimens);

        Map<String, String> examples = Examples.read(Examples.current(file));
        List<Object> decoded = new ArrayList<>();
        for (int i = 0; examples.containsKey(i + " bytes"); i++) {
            byte[] bytes = HexFormat.of().parseHex(examples.get(i + " bytes"));
            Object value = format.decode(bytes);
            assertThat(Fields.valuesOf(value))
                    .as("example %d in %s; %s", i, file, Examples.ADVICE)
                    .isEqualTo(examples.get(i + " values"));
            assertThat(format.encode(value))
                    .as("example %d in %s; %s", i, file, Examples.ADVICE)
                    .isEqualTo(bytes);
            decoded.add(value);
        }
        assertThat(Fields.usedBy(decoded))
                .as("the fields and cases in %s; %s", file, Examples.ADVICE)
                .containsAll(Fields.usedBy(specimens));
    }

    @ParameterizedTest
    @MethodSource("io.cleave.server.format.ShippedFormat#all")
    void whatReleasesWroteIsStillRead(ShippedFormat shipped) throws IOException {
        for (Path file : Examples.everyVersionOf(fileOf(shipped))) {
            Map<String, String> examples = Examples.read(file);
            for (int i = 0; !Examples.isRegenerating() && examples.containsKey(i + " bytes"); i++) {
                byte[] bytes = HexFormat.of().parseHex(examples.get(i + " bytes"));
                if (!shipped.type().equals(Message.class) || !isRetiredMessage(bytes)) {
                    assertThat(shipped.format().decode(bytes)).isInstanceOf(shipped.type());
                }
            }
        }
    }

    /** Messages are never stored, so a kind may go once no build that this one runs beside sends it. */
    private static boolean isRetiredMessage(byte[] bytes) throws IOException {
        ByteReader in = new ByteReader(bytes);
        in.int8();
        in.varint();
        return isOfARetiredKind(MessageProto.Message.parser().parseFrom(bytes, in.position(), in.remaining()));
    }

    private static boolean isOfARetiredKind(MessageOrBuilder message) {
        return message.getAllFields().entrySet().stream()
                .filter(field -> field.getKey().getRealContainingOneof() != null)
                .anyMatch(kind -> kind.getKey().getOptions().getDeprecated()
                        || (kind.getValue() instanceof MessageOrBuilder inner && isOfARetiredKind(inner)));
    }

    private static String fileOf(ShippedFormat shipped) {
        return "messages/" + shipped.type().getSimpleName() + ".txt";
    }

    private static void regenerate(String file, Format<Object> format, List<?> specimens) throws IOException {
        Examples fresh = new Examples(file);
        for (int i = 0; i < specimens.size(); i++) {
            fresh.add(i + " bytes", format.encode(specimens.get(i)))
                    .add(i + " values", Fields.valuesOf(specimens.get(i)));
        }
        fresh.saveIfRegenerating();
    }
}
