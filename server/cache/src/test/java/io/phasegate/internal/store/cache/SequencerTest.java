package io.phasegate.internal.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.Announcer;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.SequenceRange;
import io.phasegate.protocol.Sequencing;
import io.phasegate.protocol.WriteOrder;
import org.junit.jupiter.api.Test;

class SequencerTest {
  private static final long FIRST_SEQUENCE = 100;
  private static final long EPOCH = 5;

  private final Sequencer sequencer =
      new Sequencer(1, createCommand(1, 1, FIRST_SEQUENCE).build(), 0);

  private static EntryCommand.Builder createCommand(
      long revision, int formatVersion, long sequence) {
    return EntryCommand.newBuilder()
        .setHeader(RequestHeader.newBuilder().setEpoch(EPOCH))
        .setRange(
            SequenceRange.newBuilder().setFirstSequence(FIRST_SEQUENCE).setLastSequence(1_000_000))
        .setOrder(WriteOrder.newBuilder().setSequence(sequence))
        .setFormatVersion(formatVersion)
        .setAnnouncerId(formatVersion)
        .setRevision(revision);
  }

  private Sequencing announce(long revision, int formatVersion) {
    return announce(createCommand(revision, formatVersion, FIRST_SEQUENCE));
  }

  private Sequencing announce(EntryCommand.Builder command) {
    return sequencer.orderWrite(command.build(), 0).orElseThrow();
  }

  private void confirm(long revision, long sequence) {
    sequencer.confirmWrite(createCommand(revision, 1, sequence).build(), /* isApplied= */ true);
  }

  @Test
  void returnsLastPendingWriteOfEachVersion() {
    announce(11, 1);
    announce(12, 1);
    announce(13, 2);
    confirm(11, 101);

    Sequencing sequencing = announce(14, 2);

    assertThat(sequencing.getSequence()).isEqualTo(104);
    assertThat(sequencing.getPendingWritesList())
        .extracting(Sequencing.Write::getSequence)
        .containsExactly(102L, 103L);
    assertThat(sequencing.getUnconfirmedAnnouncersList())
        .extracting(Announcer::getRevision)
        .containsExactlyInAnyOrder(12L, 13L);
    confirm(13, 103);
    assertThat(announce(15, 2).getPendingWritesList()).isEmpty();
  }

  @Test
  void neverRefusesDuplicateOfUnconfirmedAnnouncement() {
    announce(11, 1);
    sequencer.closeRange();

    assertThat(sequencer.orderWrite(createCommand(11, 1, FIRST_SEQUENCE).build(), 0)).isEmpty();
    assertThat(announce(12, 1).getSequence()).isZero();
  }

  @Test
  void ordersNoDuplicateHoweverLate() {
    long sequence = FIRST_SEQUENCE;
    for (long revision = 11; revision < 3 * Sequencer.REMEMBERED_SEQUENCE_COUNT; revision++) {
      assertThat(announce(createCommand(revision, 1, sequence)).getSequence())
          .isEqualTo(++sequence);
      confirm(revision, sequence);

      assertThat(announce(11, 1).getSequence()).isZero();
    }
    assertThat(announce(11, 1).getOutdated()).isTrue();
  }

  @Test
  void ordersOnlyAnnouncementsOfItsEpoch() {
    for (long epoch : new long[] {EPOCH - 1, EPOCH + 1}) {
      assertThat(announce(10 * epoch, 1).getSequence()).isPositive();
      EntryCommand.Builder command = createCommand(10 * epoch + 1, 1, FIRST_SEQUENCE);

      assertThat(
              announce(command.setHeader(RequestHeader.newBuilder().setEpoch(epoch))).getSequence())
          .isZero();
    }
    assertThat(announce(12, 1).getSequence()).isZero();
  }

  @Test
  void keepsRepliesShortInBacklogUntilRangeCloses() {
    long sequence = FIRST_SEQUENCE;
    for (int index = 0; index < Sequencer.MAX_UNCONFIRMED_COUNT; index++) {
      Sequencing sequencing = announce(createCommand(11 + index, 1, sequence));
      assertThat(sequencing.getSequence()).isEqualTo(++sequence);
      assertThat(sequencing.getSerializedSize()).isLessThan(100);
    }

    assertThat(announce(createCommand(5, 1, sequence))).isEqualTo(Sequencing.getDefaultInstance());
  }
}
