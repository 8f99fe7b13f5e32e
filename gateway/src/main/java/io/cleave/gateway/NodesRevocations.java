package io.cleave.gateway;

import io.cleave.common.HostNames;
import io.cleave.common.Tags;
import io.cleave.core.ring.Address;
import io.cleave.server.security.Keys;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;

/** Asks the nodes in turn which tokens are revoked. That takes no token, since a gateway has none of its own. */
final class NodesRevocations implements Callable<Collection<String>> {
    private static final short FIRST_WITH_TAGS = 3;
    private static final int TIMEOUT_MS = 2000;

    private final Keys keys;
    private final Supplier<List<Address>> nodes;
    private int next;

    NodesRevocations(Keys keys, Supplier<List<Address>> nodes) {
        this.keys = keys;
        this.nodes = nodes;
    }

    @Override
    public Collection<String> call() throws IOException {
        List<Address> known = nodes.get();
        Address node = known.get(Math.floorMod(next++, known.size()));
        ApiVersionsRequestData question = new ApiVersionsRequestData();
        question.unknownTaggedFields().add(new RawTaggedField(Tags.REVOKED_TOKENS, new byte[0]));
        RequestHeader header = new RequestHeader(ApiKeys.API_VERSIONS, FIRST_WITH_TAGS, "cleave", 0);
        ByteBuffer answer =
                exchange(node, new ApiVersionsRequest(question, FIRST_WITH_TAGS).serializeWithHeader(header));
        return AbstractResponse.parseResponse(answer, header).data().unknownTaggedFields().stream()
                .filter(field -> field.tag() == Tags.REVOKED_TOKENS)
                .flatMap(field -> new String(field.data(), StandardCharsets.UTF_8).lines())
                .toList();
    }

    private ByteBuffer exchange(Address node, ByteBuffer request) throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + request.remaining());
        frame.putInt(request.remaining()).put(request);
        Runnable tryAnotherAddress = HostNames.SYSTEM.onFailure(node);
        try (Socket socket = keys.context().getSocketFactory().createSocket()) {
            socket.connect(HostNames.SYSTEM.resolve(node), TIMEOUT_MS);
            socket.setSoTimeout(TIMEOUT_MS);
            socket.getOutputStream().write(frame.array());
            DataInputStream in = new DataInputStream(socket.getInputStream());
            return ByteBuffer.wrap(in.readNBytes(in.readInt()));
        } catch (IOException e) {
            tryAnotherAddress.run();
            throw e;
        }
    }
}
