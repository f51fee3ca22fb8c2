package io.phasegate.store.conformance;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.VersionLayout;
import java.util.List;
import java.util.function.UnaryOperator;

/** Builds the states and requests of store tests. */
public final class StoreFixtures {
  public static final String FORMAT = "cart";

  /** A format that stays at version 1 in every state. */
  public static final String OTHER_FORMAT = "order";

  private StoreFixtures() {}

  public static RequestHeader createHeader(long epoch) {
    return RequestHeader.newBuilder().setEpoch(epoch).setSessionId(7).build();
  }

  public static Envelope createEnvelope(int version, String payload, int... residualVersions) {
    Envelope.Builder envelope =
        Envelope.newBuilder().setVersion(version).setPayload(ByteString.copyFromUtf8(payload));
    for (int residualVersion : residualVersions) {
      envelope.addResiduals(
          Residual.newBuilder()
              .setVersion(residualVersion)
              .setConvertedVersion(version)
              .setData(ByteString.copyFromUtf8("residual")));
    }
    return envelope.build();
  }

  /** Returns a state in which {@link #FORMAT} has the given versions. */
  public static FleetState createState(long epoch, int writeVersion, Integer... liveVersions) {
    return FleetState.newBuilder()
        .setEpoch(epoch)
        .putFormats(
            FORMAT,
            FormatState.newBuilder()
                .setWriteVersion(writeVersion)
                .addAllLiveVersions(List.of(liveVersions))
                .addRegisteredVersions(VersionLayout.newBuilder().setVersion(2))
                .build())
        .putFormats(
            OTHER_FORMAT, FormatState.newBuilder().setWriteVersion(1).addLiveVersions(1).build())
        .build();
  }

  /** Returns a scan of a whole shard by a worker that decodes versions 1 to 3. */
  public static ScanRequest.Builder createScan(long epoch, int shard, int targetVersion) {
    return ScanRequest.newBuilder()
        .setHeader(createHeader(epoch))
        .setShard(shard)
        .setFormat(FORMAT)
        .setTargetVersion(targetVersion)
        .setMaxBytes(8192)
        .addAllReadableVersions(List.of(1, 2, 3));
  }

  /** Returns the conversion of a scan's records, which keeps payloads and drops residuals. */
  public static ConvertRequest createConversion(ScanRequest scan, ScanResponse page) {
    return createConversion(
        scan,
        page,
        envelope ->
            envelope.toBuilder().setVersion(scan.getTargetVersion()).clearResiduals().build());
  }

  public static ConvertRequest createConversion(
      ScanRequest scan, ScanResponse page, UnaryOperator<Envelope> converter) {
    ConvertRequest.Builder request =
        ConvertRequest.newBuilder()
            .setHeader(scan.getHeader())
            .setShard(scan.getShard())
            .setFormat(scan.getFormat())
            .setScanToken(page.getScanToken());
    for (ScannedRecord record : page.getRecordsList()) {
      Envelope envelope = record.getEnvelope();
      request.addRecords(
          ConvertedRecord.newBuilder()
              .setLocator(record.getLocator())
              .setExpectedRevision(record.getRevision())
              .setExpectedVersion(envelope.getVersion())
              .addAllExpectedResidualVersions(ExemptMessages.listResidualVersions(envelope))
              .setEnvelope(converter.apply(envelope)));
    }
    return request.build();
  }
}
