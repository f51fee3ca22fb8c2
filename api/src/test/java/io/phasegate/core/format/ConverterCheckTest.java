package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.BuildCompatibility;
import io.phasegate.protocol.ConverterIdentity;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ConverterCheckTest {
  record Profile(String name, long score, Map<String, String> settings) {}

  record RenamedProfile(Map<String, String> settings, long score, String name) {}

  record Shelf(List<String> items) {}

  static final class Basket {
    public List<Shelf> shelves = List.of();
    @JsonAnyGetter @JsonAnySetter final Map<String, Object> undeclared = new HashMap<>();
  }

  private static final Format<Profile> OLD =
      Format.define("profile", 1, JsonCodec.of(Profile.class));
  private static final FormatState PENDING =
      FormatState.newBuilder().addLiveVersions(1).setWriteVersion(1).build();
  private static final FormatState SWITCHED =
      PENDING.toBuilder().addLiveVersions(2).setWriteVersion(2).build();

  @Test
  void samplesRevealRandomResultAndModifiedArgument() {
    assertThat(
            getIdentity(addVersion(old -> withName(old, UUID.randomUUID().toString())))
                .getImpurity())
        .contains("different values of field=name");
    assertThat(
            getIdentity(
                    addVersion(
                        old -> {
                          old.settings().clear();
                          return old;
                        }))
                .getImpurity())
        .contains("modifies field=settings");
  }

  @Test
  void conversionRefusesImpurityThatOnlyStoredValueReveals() {
    Envelope stored = OLD.encode(new Profile("kim", 1, Map.of("pager", "on")), PENDING, null);
    Format<Profile> mutating =
        addVersion(
            old -> {
              old.settings().remove("pager");
              return old;
            });
    Format<Profile> random =
        addVersion(
            old -> "kim".equals(old.name()) ? withName(old, UUID.randomUUID().toString()) : old);

    assertThatThrownBy(() -> mutating.convert(stored, SWITCHED))
        .hasMessageContaining("modifies field=settings");
    assertThatThrownBy(() -> random.decode(stored)).hasMessageContaining("field=name");
  }

  @Test
  void conversionRefusesModificationThatKeepsHashCode() {
    Envelope stored = OLD.encode(new Profile("kim", 1, Map.of("pager", "Aa")), PENDING, null);
    Format<Profile> format =
        addVersion(
            old -> {
              old.settings().replace("pager", "Aa", "BB");
              return old;
            });

    assertThatThrownBy(() -> format.convert(stored, SWITCHED))
        .hasMessageContaining("modifies field=settings");
    assertThat(getIdentity(addVersion(old -> withName(old, "Aa"))))
        .isNotEqualTo(getIdentity(addVersion(old -> withName(old, "BB"))));
  }

  @Test
  void conversionStopsOnceClockOrLookupChangesResult() {
    AtomicLong day = new AtomicLong();
    Format<Profile> format = addVersion(old -> new Profile(old.name(), day.get(), old.settings()));
    Envelope stored = OLD.encode(new Profile("kim", 1, Map.of()), PENDING, null);
    format.decode(stored);

    day.incrementAndGet();

    assertThatThrownBy(() -> format.convert(stored, SWITCHED))
        .hasMessageContaining("another value of field=score");
  }

  @Test
  void identityFollowsBehaviourAndRevision() {
    ConverterIdentity identity =
        getIdentity(addVersion(old -> new Profile(old.name(), old.score() * 2, old.settings())));
    Converter<Profile, RenamedProfile> up =
        Converter.of(
            old -> new RenamedProfile(old.settings(), old.score() + old.score(), old.name()));
    Converter<RenamedProfile, Profile> down =
        Converter.of(value -> new Profile(value.name(), value.score(), value.settings()));
    JsonCodec<RenamedProfile> codec = JsonCodec.of(RenamedProfile.class);

    assertThat(getIdentity(OLD.addVersion(2, codec, up, down))).isEqualTo(identity);
    assertThat(
            BuildCompatibility.areEquivalent(
                identity, getIdentity(OLD.addVersion(2, codec, up.withRevision(1), down))))
        .isFalse();
    assertThat(BuildCompatibility.areEquivalent(identity, getIdentity(addVersion(old -> old))))
        .isFalse();
  }

  @Test
  void converterThatHandlesMoreValuesKeepsIdentity() {
    ConverterIdentity partial = getIdentity(addVersion(old -> withName(old, old.name().strip())));
    ConverterIdentity total =
        getIdentity(addVersion(old -> withName(old, Objects.toString(old.name(), "").strip())));

    assertThat(total).isNotEqualTo(partial);
    assertThat(BuildCompatibility.areEquivalent(partial, total)).isTrue();
  }

  /** Clusters store identities, so a change of this value needs a new identity scheme. */
  @Test
  void samplesAndDigestsAreStable() {
    assertThat(List.copyOf(getIdentity(addVersion(old -> old)).getSampleDigestsList()).hashCode())
        .isEqualTo(-1838671639);
  }

  @Test
  void identityFollowsBehaviourBetweenOpaqueCodecs() {
    record NonceCodec<T>(Codec<T> inner) implements Codec<T> {
      @Override
      public ByteString encode(T value) throws IOException {
        return ByteString.copyFromUtf8(UUID.randomUUID().toString()).concat(inner.encode(value));
      }

      @Override
      public T decode(ByteString payload) throws IOException {
        return inner.decode(payload.substring(36));
      }
    }
    class NumberCodec implements Codec<Long> {
      @Override
      public ByteString encode(Long value) {
        return ByteString.copyFromUtf8(value.toString());
      }

      @Override
      public Long decode(ByteString payload) {
        return Long.valueOf(payload.toStringUtf8());
      }
    }

    for (Codec<Long> codec :
        List.of(new NonceCodec<>(JsonCodec.of(Long.class)), new NumberCodec())) {
      LongFunction<ConverterIdentity> identity =
          factor ->
              getIdentity(
                  Format.define("price", 1, codec)
                      .addVersion(
                          2,
                          codec,
                          Converter.<Long, Long>of(dollars -> dollars * factor).declareLossless(),
                          Converter.<Long, Long>of(cents -> cents / factor).declareLossless()));
      assertThat(identity.apply(100)).isEqualTo(identity.apply(100));
      assertThat(BuildCompatibility.areEquivalent(identity.apply(100), identity.apply(10)))
          .isFalse();
    }
  }

  @Test
  void conversionRefusesModificationOfNestedListOrUndeclaredProperty() {
    Format<Basket> format =
        Upgrade.of(
                Basket.class,
                Basket.class,
                old -> {
                  old.undeclared.remove("pager");
                  old.shelves.forEach(
                      shelf -> shelf.items().replaceAll(item -> item.replace("pear", "plum")));
                  return old;
                },
                value -> value)
            .newBuild();

    Map.of("{\"pager\":1}", "#undeclared", "{\"shelves\":[{\"items\":[\"pear\"]}]}", "shelves")
        .forEach(
            (payload, field) ->
                assertThatThrownBy(
                        () ->
                            format.decode(
                                Envelope.newBuilder()
                                    .setVersion(1)
                                    .setPayload(ByteString.copyFromUtf8(payload))
                                    .build()))
                    .hasMessageContaining("modifies field=" + field));
  }

  @Test
  void codecMayUseNonce() {
    Codec<Profile> encrypting =
        new Codec<>() {
          @Override
          public ByteString encode(Profile value) {
            return ByteString.copyFromUtf8(UUID.randomUUID() + value.name());
          }

          @Override
          public Profile decode(ByteString payload) {
            return new Profile(payload.substring(36).toStringUtf8(), 0, Map.of());
          }
        };
    Converter<Profile, Profile> copy =
        Converter.<Profile, Profile>of(value -> withName(value, value.name())).declareLossless();
    Format<Profile> format = OLD.addVersion(2, encrypting, copy, copy);
    Profile profile = new Profile("kim", 0, Map.of());

    assertThat(getIdentity(format).getImpurity()).isEmpty();
    assertThat(getIdentity(OLD.addVersion(2, encrypting, copy, copy)))
        .isEqualTo(getIdentity(format));
    assertThat(format.decode(format.convert(format.encode(profile, PENDING, null), SWITCHED)))
        .isEqualTo(profile);
    assertThat(OLD.decode(format.convert(format.encode(profile, SWITCHED, null), PENDING)))
        .isEqualTo(profile);
  }

  @Test
  void valueThatWouldBlockRollbackIsRefusedUntilContract() {
    Format<Profile> format =
        OLD.addVersion(
            2,
            JsonCodec.of(Profile.class),
            old -> old,
            value ->
                new Profile(
                    value.name().toUpperCase(Locale.ROOT),
                    Math.toIntExact(value.score()),
                    value.settings()));
    FormatState contracted = FormatState.newBuilder().addLiveVersions(2).setWriteVersion(2).build();

    for (Profile value :
        List.of(
            new Profile("", 3_000_000_000L, Map.of()),
            new Profile("x".repeat(600_000), 0, Map.of()))) {
      assertThatThrownBy(() -> format.encode(value, SWITCHED, null))
          .hasMessageContaining("block a rollback to version=1");
      assertThat(format.decode(format.encode(value, contracted, null))).isEqualTo(value);
    }
  }

  private static Format<Profile> addVersion(UnaryOperator<Profile> up) {
    return OLD.addVersion(2, JsonCodec.of(Profile.class), up, value -> value);
  }

  private static Profile withName(Profile profile, String name) {
    return new Profile(name, profile.score(), profile.settings());
  }

  private static ConverterIdentity getIdentity(Format<?> format) {
    return format.getCapability().getVersions(1).getConverter();
  }
}
