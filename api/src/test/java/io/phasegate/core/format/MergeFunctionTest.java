package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.protocol.Envelope;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A merge function may modify its arguments, also the parts that a converter has not copied. */
class MergeFunctionTest {
  record OldPost(List<String> tags) {}

  record Post(List<String> tags, String note) {}

  private static final Format<OldPost> OLD = Format.define("post", 1, JsonCodec.of(OldPost.class));

  /** The merge function removes the tag that marks a missing note, in the shared list. */
  private static final Format<Post> NEW =
      OLD.addVersion(
          2,
          JsonCodec.of(Post.class),
          Converter.<OldPost, Post>of(old -> new Post(old.tags(), ""))
              .withMerge(
                  (converted, previous) -> {
                    converted.tags().remove("needs-note");
                    return new Post(converted.tags(), previous.note());
                  }),
          Converter.<Post, OldPost>of(post -> new OldPost(post.tags())));

  @Test
  void rollbackRestoresWhatTheMergeFunctionRemovedInPlace() {
    OldPost edited = new OldPost(List.of("news", "needs-note"));
    Envelope stored =
        new Upgrade<>(OLD, NEW)
            .writeThenEdit(new Post(new ArrayList<>(List.of("news")), "read"), edited);

    Envelope migrated = NEW.convert(stored, States.SWITCHED);

    assertThat(NEW.decode(migrated)).isEqualTo(new Post(List.of("news"), "read"));
    assertThat(OLD.decode(NEW.convert(migrated, States.EXPANDED))).isEqualTo(edited);
  }

  @Test
  void writeIsRefusedUnchangedIfTheMergeFunctionWouldAlterIt() {
    Post written = new Post(new ArrayList<>(List.of("needs-note")), "read");

    assertThatThrownBy(() -> NEW.encode(written, States.ONLY_V1, null))
        .hasMessageContaining("the merge does not restore");
    assertThat(written.tags()).containsExactly("needs-note");
  }

  @Test
  void argumentsShareNoList() {
    Format<Post> newBuild =
        OLD.addVersion(
            2,
            JsonCodec.of(Post.class),
            Converter.<OldPost, Post>of(old -> new Post(old.tags(), ""))
                .withMerge(
                    (converted, previous) -> {
                      previous.tags().clear();
                      previous.tags().addAll(converted.tags());
                      return previous;
                    }),
            Converter.<Post, OldPost>of(post -> new OldPost(post.tags())));

    assertThat(
            new Upgrade<>(OLD, newBuild)
                .readAfterEdit(new Post(new ArrayList<>(), "read"), new OldPost(List.of("news"))))
        .isEqualTo(new Post(List.of("news"), "read"));
  }

  @Test
  void dropsOldFieldThatContradictsAWriteBesideMergeFunction() {
    record OldBalance(long dollars, String kind, String fax) {}
    record Balance(long signedDollars) {}
    Format<OldBalance> oldBuild = Format.define("record", 1, JsonCodec.of(OldBalance.class));
    Format<Balance> newBuild =
        oldBuild.addVersion(
            2,
            JsonCodec.of(Balance.class),
            Converter.<OldBalance, Balance>of(
                    old -> new Balance("debit".equals(old.kind()) ? -old.dollars() : old.dollars()))
                .withMerge((converted, previous) -> previous),
            Converter.of(
                balance ->
                    new OldBalance(
                        Math.abs(balance.signedDollars()),
                        balance.signedDollars() < 0 ? "debit" : "credit",
                        "")));
    Envelope stored = oldBuild.encode(new OldBalance(0, "debit", "555"), States.ONLY_V1, null);

    assertThat(oldBuild.decode(newBuild.encode(new Balance(25), States.ONLY_V1, stored)))
        .isEqualTo(new OldBalance(25, "credit", "555"));
  }
}
