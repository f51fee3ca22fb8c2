package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.sql.Date;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write fails if its JSON would round or move a time. */
class WrittenTimeTest {
  record Bid(Timestamp placedAt) {}

  record Birthday(java.util.Date day) {}

  record Delivery(Date day) {}

  record Auction(Map<String, List<Bid>> bids) {}

  record Meeting(
      OffsetDateTime start,
      ZonedDateTime end,
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm") LocalDateTime reminder) {}

  private static final Instant INSTANT = Instant.parse("2027-01-10T10:00:00.123456Z");
  private static final Format<Meeting> MEETINGS =
      Format.define(
          "meeting",
          1,
          JsonCodec.of(Meeting.class, new ObjectMapper().registerModule(new JavaTimeModule())));

  @Test
  void refusesTimestampWithMicroseconds() {
    Format<Auction> format = Format.define("auction", 1, JsonCodec.of(Auction.class));
    Auction rounded = createAuction(INSTANT.truncatedTo(ChronoUnit.MILLIS));

    assertRefused(format, createAuction(INSTANT), "bids.placedAt");
    assertThat(format.decode(format.encode(rounded, States.ONLY_V1, null))).isEqualTo(rounded);
  }

  @Test
  void refusesOffsetZoneOrSecondsThatTheJsonLacks() {
    assertRefused(
        MEETINGS, new Meeting(INSTANT.atOffset(ZoneOffset.ofHours(1)), null, null), "start");
    assertRefused(
        MEETINGS, new Meeting(null, INSTANT.atZone(ZoneId.of("Europe/Paris")), null), "end");
    assertRefused(
        MEETINGS, new Meeting(null, null, LocalDateTime.of(2027, 1, 10, 10, 0, 30)), "reminder");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Z", "UTC", "Etc/UTC"})
  void acceptsAnyNameOfUtc(String zone) {
    Meeting meeting =
        new Meeting(
            INSTANT.atOffset(ZoneOffset.UTC),
            INSTANT.atZone(ZoneId.of(zone)),
            LocalDateTime.of(2027, 1, 10, 10, 0));

    assertThat(MEETINGS.decode(MEETINGS.encode(meeting, States.ONLY_V1, null)).end().toInstant())
        .isEqualTo(INSTANT);
  }

  @Test
  @SuppressWarnings("JavaUtilDate")
  void acceptsSqlDateWhoseTextKeepsItsDay() {
    TimeZone defaultZone = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
    try {
      ObjectMapper mapper =
          new ObjectMapper().disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS);
      Format<Delivery> format = Format.define("delivery", 1, JsonCodec.of(Delivery.class, mapper));
      Delivery delivery = new Delivery(Date.valueOf("2027-01-10"));

      assertThat(format.decode(format.encode(delivery, States.ONLY_V1, null)).day().toLocalDate())
          .hasToString("2027-01-10");
    } finally {
      TimeZone.setDefault(defaultZone);
    }
  }

  @Test
  @SuppressWarnings("JavaUtilDate")
  void acceptsSqlDateInFieldOfItsSuperclass() {
    Format<Birthday> format = Format.define("birthday", 1, JsonCodec.of(Birthday.class));
    Birthday birthday = new Birthday(Date.valueOf("2027-01-10"));

    assertThat(format.decode(format.encode(birthday, States.ONLY_V1, null)).day().getTime())
        .isEqualTo(birthday.day().getTime());
  }

  private static Auction createAuction(Instant placedAt) {
    return new Auction(Map.of("Al", List.of(new Bid(Timestamp.from(placedAt)))));
  }

  private static <T> void assertRefused(Format<T> format, T value, String field) {
    assertThatThrownBy(() -> format.encode(value, States.ONLY_V1, null))
        .hasMessageContainingAll("CONVERSION_FAILED", "field=" + field + ";");
  }
}
