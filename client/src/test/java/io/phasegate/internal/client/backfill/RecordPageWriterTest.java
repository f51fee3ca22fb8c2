package io.phasegate.internal.client.backfill;

import static io.phasegate.internal.store.driver.PageCompression.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.internal.store.driver.StoredGroups;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.StagedPage;
import io.phasegate.protocol.StoredGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordPageWriterTest {
  @Test
  void pagesHoldEachRecordOnceAndEachLargeOneAlone() {
    Random random = new Random(1);
    RecordPageWriter writer = new RecordPageWriter();
    List<ScannedRecord> expected = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      int payloadBytes = random.nextInt(random.nextBoolean() ? 100 : PAGE_BYTES + 1000);
      ScannedRecord record =
          ScannedRecord.newBuilder()
              .setLocator(ByteString.copyFromUtf8("%05d".formatted(index)))
              .setRevision(index)
              .setEnvelope(
                  Envelope.newBuilder()
                      .setVersion(2)
                      .setPayload(ByteString.copyFromUtf8("x".repeat(payloadBytes))))
              .build();
      expected.add(record);
      writer.writeRecord(record, record.getEnvelope());
    }

    List<ScannedRecord> actual = new ArrayList<>();
    for (StagedPage page : writer.finishPages()) {
      List<ScannedRecord> records =
          StoredGroups.listRecords(
              ScanResponse.newBuilder()
                  .addStoredGroups(StoredGroup.newBuilder().addPages(page.getFrame()))
                  .build());
      assertThat(records).hasSize(page.getRecordCount());
      assertThat(records).last().returns(page.getLastLocator(), ScannedRecord::getLocator);
      assertThat(records)
          .allMatch(record -> records.size() == 1 || record.getSerializedSize() < PAGE_BYTES);
      actual.addAll(records);
    }

    assertThat(actual).isEqualTo(expected);
  }
}
