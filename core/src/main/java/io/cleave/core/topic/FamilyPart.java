package io.cleave.core.topic;

import io.cleave.core.bytes.ByteWriter;

/** What a carrier or a member keeps. No topic is both, so all others pay for only one reference. */
sealed interface FamilyPart permits CarrierCursor, CarrierMarks {
    void writeTo(ByteWriter out);
}
