package io.phasegate.harness.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;

/**
 * Reduces the logs of a run to one small file. Lines of a process that differ only in their numbers
 * form a group, of which the first and last lines are kept. The runner's log is kept whole.
 */
public final class LogSummary {
  private static final int TARGET_BYTES = 48 << 10;
  private static final int MAX_KEPT_LINE_COUNT = 64;
  private static final int GROUPS_PER_KEPT_LINE = 32;
  private static final int MAX_LINE_LENGTH = 600;
  private static final Pattern NUMBER = Pattern.compile("\\b[0-9a-f]{8,}\\b|[0-9]+");

  private LogSummary() {}

  /** Returns the summary, compressed with gzip. The run may still be in progress. */
  public static byte[] summarizeLogs(Path historyDirectory) throws IOException {
    Path logDirectory = historyDirectory.resolve(RunLog.LOG_DIRECTORY_NAME);
    if (!Files.isDirectory(logDirectory)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "historyDirectory=" + historyDirectory + " has no logs of a run");
    }
    Map<String, List<String>> linesByLog = new TreeMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(logDirectory)) {
      for (Path file : files) {
        linesByLog.put(
            file.getFileName().toString(),
            new String(Files.readAllBytes(file), UTF_8).lines().toList());
      }
    }

    for (int keptCount = MAX_KEPT_LINE_COUNT; ; keptCount /= 4) {
      ByteArrayOutputStream summary = new ByteArrayOutputStream();
      try (PrintWriter writer = new PrintWriter(new GZIPOutputStream(summary), false, UTF_8)) {
        for (Map.Entry<String, List<String>> log : linesByLog.entrySet()) {
          writer.println("== " + log.getKey() + ", lineCount=" + log.getValue().size());
          boolean isRunner = log.getKey().equals(RunLog.RUNNER_NAME + ".log");
          (isRunner ? log.getValue() : selectLines(log.getValue(), keptCount))
              .forEach(
                  line ->
                      writer.println(line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH))));
        }
      }
      if (summary.size() <= TARGET_BYTES || keptCount == 1) {
        return summary.toByteArray();
      }
    }
  }

  /** Returns the first and last {@code keptCount} lines of each group, in their original order. */
  private static List<String> selectLines(List<String> lines, int keptCount) {
    Map<String, List<Integer>> groups = new LinkedHashMap<>();
    for (int index = 0; index < lines.size(); index++) {
      groups
          .computeIfAbsent(
              NUMBER.matcher(lines.get(index)).replaceAll(""), text -> new ArrayList<>())
          .add(index);
    }
    Map<Integer, String> selectedLines = new TreeMap<>();
    for (List<Integer> group :
        selectEnds(List.copyOf(groups.values()), keptCount * GROUPS_PER_KEPT_LINE)) {
      selectEnds(group, keptCount).forEach(index -> selectedLines.put(index, lines.get(index)));
      if (group.size() > 2 * keptCount) {
        selectedLines.compute(
            group.get(keptCount - 1),
            (index, line) ->
                "[omittedSimilarCount=" + (group.size() - 2 * keptCount) + "] " + line);
      }
    }
    return List.copyOf(selectedLines.values());
  }

  private static <T> List<T> selectEnds(List<T> items, int count) {
    return IntStream.range(0, items.size())
        .filter(index -> index < count || index >= items.size() - count)
        .mapToObj(items::get)
        .toList();
  }
}
