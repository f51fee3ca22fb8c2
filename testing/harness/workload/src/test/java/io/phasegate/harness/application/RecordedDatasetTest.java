package io.phasegate.harness.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.Outcome;
import io.phasegate.harness.history.WriteIds;
import io.phasegate.harness.spec.ApplicationSpec;
import io.phasegate.harness.spec.DataSpec;
import io.phasegate.harness.spec.KeySlice;
import io.phasegate.harness.spec.Task;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.RecordModel;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordedDatasetTest {
  record Note(long id, long editId, long labelId, String text) {}

  private Recorder recorder;
  private RecordedDataset<Note> dataset;

  @BeforeEach
  void createDataset(@TempDir Path directory) throws IOException {
    DataSpec data = new DataSpec(Map.of("notes", 100L), new KeySlice(1, 3), 1.1, 200, 1000);
    ApplicationSpec spec =
        new ApplicationSpec(
            "web-1",
            0,
            directory,
            directory,
            0,
            1,
            directory,
            Map.of(),
            "web",
            data,
            new Task.Verify(1, 1, /* checksums= */ false));
    recorder =
        new Recorder(
            spec, new Event.ProcessStarted(0, "web-1", "web", "v1", List.of(), Map.of()), 1);
    RecordModel<Note> model =
        RecordModel.of(
                seed ->
                    new Note(
                        seed.getKey(), seed.getWriteId(0), seed.getWriteId(2), seed.nextText(40)),
                Note::editId)
            .withFieldGroup(2, Note::labelId);
    dataset =
        new RecordedDataset<>(
            new Dataset.Rows<>("notes", Format.define("note", 1, JsonCodec.of(Note.class)), model),
            0,
            data,
            recorder);
  }

  @AfterEach
  void closeRecorder() throws IOException {
    recorder.close();
  }

  @Test
  void recordsWriteIdOfEachFieldGroup() {
    HistoryEntry read = recordRead(7, new Note(7, 100, 200, dataset.createValue(7, 100).text()));
    assertThat(read.getOutcome()).isEqualTo(Outcome.OK);
    assertThat(List.of(read.getWriteId(0), read.getWriteId(2))).containsExactly(100L, 200L);
  }

  @Test
  void detectsFieldOfAnotherWriteAndValueOfAnotherKey() {
    assertThat(recordRead(7, new Note(7, 100, 100, dataset.createValue(7, 99).text())).getOutcome())
        .isEqualTo(Outcome.CORRUPT);
    assertThat(recordRead(7, dataset.createValue(10, 100)).getOutcome()).isEqualTo(Outcome.CORRUPT);
  }

  @Test
  void distinguishesRefusedFromUnknownWrite() {
    assertThat(recordWrite(new WriteResult.Refused(ErrorCode.OVERLOADED, "full")))
        .isEqualTo(Outcome.REFUSED);
    assertThat(recordWrite(new WriteResult.Unknown(ErrorCode.TIMEOUT, "timeout")))
        .isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void mapsKeysOfItsSliceToSortedStoreKeys() {
    List<String> storeKeys =
        dataset.getKeys(0, dataset.sliceSize).mapToObj(dataset::formatKey).toList();
    assertThat(storeKeys).hasSize(33).isSorted();
    assertThat(dataset.parseKey(storeKeys.get(32))).isEqualTo(97);
  }

  private HistoryEntry recordRead(long key, Note value) {
    HistoryEntry entry = dataset.beginEntry(Operation.TABLE_READ, key, WriteIds.ABSENT);
    dataset.completeRead(entry, new ReadResult.Value<>(value, 1, 1));
    return entry;
  }

  private Outcome recordWrite(WriteResult result) {
    HistoryEntry entry = dataset.beginEntry(Operation.TABLE_WRITE, 7, 100);
    dataset.completeWrite(entry, result);
    return entry.getOutcome();
  }
}
