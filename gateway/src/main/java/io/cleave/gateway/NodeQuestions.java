package io.cleave.gateway;

import io.cleave.common.HostNames;
import io.cleave.core.ring.Address;
import io.cleave.server.security.Keys;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;

/** What a gateway asks a node without logging in, since it has no token of its own. Each question has a connection, and blocks. */
record NodeQuestions(Keys keys) {
    private static final short FIRST_WITH_TAGS = 3;
    private static final int TIMEOUT_MS = 2000;

    /** The lines of the node's answer. Empty if it gives none. */
    Optional<List<String>> ask(Address node, int tag, String text) throws IOException {
        ApiVersionsRequestData question = new ApiVersionsRequestData();
        question.unknownTaggedFields().add(new RawTaggedField(tag, text.getBytes(StandardCharsets.UTF_8)));
        RequestHeader header = new RequestHeader(ApiKeys.API_VERSIONS, FIRST_WITH_TAGS, "cleave", 0);
        ByteBuffer answer =
                exchange(node, new ApiVersionsRequest(question, FIRST_WITH_TAGS).serializeWithHeader(header));
        return AbstractResponse.parseResponse(answer, header).data().unknownTaggedFields().stream()
                .filter(field -> field.tag() == tag)
                .map(field ->
                        new String(field.data(), StandardCharsets.UTF_8).lines().toList())
                .findFirst();
    }

    private ByteBuffer exchange(Address node, ByteBuffer request) throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + request.remaining());
        frame.putInt(request.remaining()).put(request);
        Runnable tryAnotherAddress = HostNames.SYSTEM.onFailure(node);
        try (Socket plain = new Socket()) {
            plain.connect(HostNames.SYSTEM.resolve(node), TIMEOUT_MS);
            plain.setSoTimeout(TIMEOUT_MS);
            try (SSLSocket socket = secured(plain, node)) {
                socket.getOutputStream().write(frame.array());
                DataInputStream in = new DataInputStream(socket.getInputStream());
                return ByteBuffer.wrap(in.readNBytes(in.readInt()));
            }
        } catch (IOException e) {
            tryAnotherAddress.run();
            throw e;
        }
    }

    /** Another gateway's certificate mustn't pass for the node's. */
    private SSLSocket secured(Socket plain, Address node) throws IOException {
        var socket = (SSLSocket) keys.context().getSocketFactory().createSocket(plain, node.host(), node.port(), true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        parameters.setApplicationProtocols(new String[] {keys.requestForOwnCertificate()});
        socket.setSSLParameters(parameters);
        return socket;
    }
}
