package io.cleave.server.kafka.produce;

import com.google.common.primitives.Shorts;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** How a version of Produce lays out counts, texts and tagged fields. */
enum FlatLayout {
    FIXED,
    FLEXIBLE;

    static FlatLayout of(short version) {
        return version >= ProduceRequest.FIRST_FLEXIBLE_VERSION ? FLEXIBLE : FIXED;
    }

    int bytesOfCount(int count) {
        return this == FLEXIBLE ? ByteUtils.sizeOfUnsignedVarint(count + 1) : Integer.BYTES;
    }

    void writeCount(ByteBuffer out, int count) {
        if (this == FLEXIBLE) {
            ByteUtils.writeUnsignedVarint(count + 1, out);
        } else {
            out.putInt(count);
        }
    }

    int bytesOf(@Nullable String text) {
        int bytes = text == null ? 0 : Utils.utf8(text).length;
        return (this == FLEXIBLE ? bytesOfCount(bytes) : Short.BYTES) + bytes;
    }

    int bytesOf(List<RawTaggedField> tags) {
        if (this == FIXED) {
            return 0;
        }
        int bytes = ByteUtils.sizeOfUnsignedVarint(tags.size());
        for (int i = 0; i < tags.size(); i++) {
            RawTaggedField tag = tags.get(i);
            bytes +=
                    ByteUtils.sizeOfUnsignedVarint(tag.tag()) + ByteUtils.sizeOfUnsignedVarint(tag.size()) + tag.size();
        }
        return bytes;
    }

    void write(ByteBuffer out, @Nullable String text) {
        byte[] bytes = text == null ? null : Utils.utf8(text);
        int length = bytes == null ? -1 : bytes.length;
        if (this == FLEXIBLE) {
            writeCount(out, length);
        } else {
            out.putShort(Shorts.checkedCast(length));
        }
        if (bytes != null) {
            out.put(bytes);
        }
    }

    /** They must be in order. */
    void write(ByteBuffer out, List<RawTaggedField> tags) {
        if (this == FIXED) {
            return;
        }
        ByteUtils.writeUnsignedVarint(tags.size(), out);
        for (int i = 0; i < tags.size(); i++) {
            RawTaggedField tag = tags.get(i);
            ByteUtils.writeUnsignedVarint(tag.tag(), out);
            ByteUtils.writeUnsignedVarint(tag.size(), out);
            out.put(tag.data());
        }
    }
}
