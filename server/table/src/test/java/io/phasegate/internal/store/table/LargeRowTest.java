package io.phasegate.internal.store.table;

import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createDelete;
import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Residual;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeRowTest extends SimulatedTableFixture {
  private static final Envelope LARGE_ROW =
      createEnvelope(1, "small").toBuilder()
          .addResiduals(
              Residual.newBuilder()
                  .setVersion(2)
                  .setConvertedVersion(1)
                  .setData(ByteString.copyFrom(new byte[900_000])))
          .build();

  @BeforeEach
  void writeRows() {
    table = SimulatedTable.startInMemory(1);
    raiseFence(1, 1, 1);
    for (int index = 0; index < 75; index++) {
      awaitResult(
          table.driver.commit(
              createCommit(table.driver, 1, createPut("{a}" + index, LARGE_ROW)).build()));
    }
  }

  @Test
  void refusesCommitThatKeepsTooManyResidualsAndReturnsOnlyFewMergedRows() {
    assertThat(assertFailure(commitMergingPuts(75), ErrorCode.LIMIT_EXCEEDED).getMessage())
        .contains("keptResidualBytes");
    assertThat(readRow(0)).isEqualTo(LARGE_ROW);

    assertThat(awaitResult(commitMergingPuts(2)).getMergedPutsCount()).isEqualTo(2);
    assertThat(awaitResult(commitMergingPuts(10)).getMergedPutsCount()).isZero();

    for (int index = 0; index < 10; index++) {
      assertThat(readRow(index))
          .isEqualTo(LARGE_ROW.toBuilder().setPayload(ByteString.copyFromUtf8("new")).build());
    }
  }

  private CompletableFuture<CommitResponse> commitMergingPuts(int rowCount) {
    CommitRequest.Builder commit =
        createCommit(table.driver, 1, createDelete("{a}absent"))
            .addInvalidations(CacheKey.newBuilder().setFormat("card").setKey("{a}0"));
    for (int index = 0; index < rowCount; index++) {
      commit.addWrites(
          createPut("{a}" + index, createEnvelope(1, "new"))
              .addReplaceableVersions(1)
              .setKeepResidualsAboveVersion(1));
    }
    return table.driver.commit(commit.build());
  }

  private Envelope readRow(int index) {
    return awaitResult(table.driver.getRow(createGet(1, "{a}" + index).build())).getEnvelope();
  }
}
