package io.cleave.client.internal.transport;

import io.cleave.common.Tags;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** Connecting and logging in take longer than a hand-over does, so they are done while the copy runs. */
public final class Destinations {
    private Destinations() {}

    /** Connects to the nodes to which the response says that topics are about to move. */
    public static void connect(Transport transport, ApiMessage response) {
        for (RawTaggedField field : response.unknownTaggedFields()) {
            if (field.tag() == Tags.DESTINATIONS) {
                for (IntBuffer nodes = ByteBuffer.wrap(field.data()).asIntBuffer(); nodes.hasRemaining(); ) {
                    int node = nodes.get();
                    if (transport.ring().endpoints().containsKey(node) && transport.isReady(node)) {
                        transport.greet(node);
                    }
                }
            }
        }
    }
}
