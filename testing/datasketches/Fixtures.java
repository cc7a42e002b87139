// Writes the files beside it with the Java library that Druid uses. To write them again, run this here:
//
//   mvn -q dependency:copy-dependencies -DoutputDirectory=/tmp/jars
//   java --add-opens java.base/java.nio=ALL-UNNAMED -cp '/tmp/jars/*' Fixtures.java

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.TgtHllType;
import org.apache.datasketches.theta.CompactSketch;
import org.apache.datasketches.theta.SetOperation;
import org.apache.datasketches.theta.Sketch;
import org.apache.datasketches.theta.Union;

public class Fixtures {
  static final int THETA_SIZE = 16384;
  static final int HLL_LG_SIZE = 12;

  static String text(int i) {
    return i % 3 == 0 ? "\u00e9\ud83d\ude00-" + i : "user-" + i;
  }

  static Union thetaUnion(int size) {
    return SetOperation.builder().setNominalEntries(size).buildUnion();
  }

  static CompactSketch theta(String type, int from, int to, int size, boolean ordered) {
    Union union = thetaUnion(size);
    for (int i = from; i < to; i++) {
      switch (type) {
        case "long" -> union.update(i * 7919L - 1000);
        case "double" -> union.update(i / 4.0 - 2);
        default -> union.update(text(i));
      }
    }
    return union.getResult(ordered, null);
  }

  static HllSketch hll(String type, int from, int to, int lgSize, TgtHllType form) {
    HllSketch sketch = new HllSketch(lgSize, form);
    for (int i = from; i < to; i++) {
      switch (type) {
        case "long" -> sketch.update(i * 7919L - 1000);
        case "double" -> sketch.update(i / 4.0 - 2);
        case "utf8" -> sketch.update(text(i).getBytes(StandardCharsets.UTF_8));
        default -> sketch.update(text(i).toCharArray());
      }
    }
    return sketch;
  }

  static CompactSketch unite(Sketch... sketches) {
    Union union = thetaUnion(THETA_SIZE);
    for (Sketch sketch : sketches) {
      union.union(sketch);
    }
    return union.getResult();
  }

  static org.apache.datasketches.hll.Union unite(HllSketch... sketches) {
    var union = new org.apache.datasketches.hll.Union(HLL_LG_SIZE);
    for (HllSketch sketch : sketches) {
      union.update(sketch);
      // A second time, as when several rows have a sketch. The estimate then no longer depends on the values' order.
      union.update(sketch);
    }
    return union;
  }

  static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  static void line(PrintWriter to, String kind, String type, int count, byte[] bytes, double estimate, double low, double high) {
    to.printf("{\"kind\":\"%s\",\"type\":\"%s\",\"count\":%d,\"estimate\":%s,\"bounds\":[%s,%s],\"bytes\":%s}%n",
        kind, type, count, estimate, low, high, bytes == null ? null : "\"" + base64(bytes) + "\"");
  }

  static void line(PrintWriter to, String type, int count, byte[] bytes, Sketch sketch) {
    Sketch all = unite(sketch);
    line(to, "theta", type, count, bytes, all.getEstimate(), all.getLowerBound(2), all.getUpperBound(2));
  }

  static void line(PrintWriter to, String type, int count, byte[] bytes, HllSketch sketch) {
    HllSketch all = unite(sketch).getResult();
    line(to, "hll", type, count, bytes, all.getEstimate(), all.getLowerBound(2), all.getUpperBound(2));
  }

  /** Estimates of the first so many values of each type, at the default sizes. */
  static void values(PrintWriter to) {
    for (String type : List.of("long", "double", "text", "utf8")) {
      for (int count : new int[] {0, 1, 7, 8, 384, 385, 5000, 16384, 16385, 100000}) {
        CompactSketch theta = theta(type, 0, count, THETA_SIZE, true);
        line(to, type, count, count <= 8 ? theta.toByteArray() : null, theta);
        line(to, type, count, null, hll(type, 0, count, HLL_LG_SIZE, TgtHllType.HLL_4));
      }
    }
  }

  /** Sketches of strings in each form in which they can be written. */
  static void forms(PrintWriter to) {
    for (int count : new int[] {0, 1, 20, 5000}) {
      CompactSketch ordered = theta("text", 0, count, 64, true);
      line(to, "text", count, ordered.toByteArray(), ordered);
      line(to, "text", count, ordered.toByteArrayCompressed(), ordered);
      line(to, "text", count, theta("text", 0, count, 64, false).toByteArray(), ordered);
      for (TgtHllType form : TgtHllType.values()) {
        HllSketch sketch = hll("text", 0, count, 9, form);
        line(to, "text", count, sketch.toCompactByteArray(), sketch);
        line(to, "text", count, sketch.toUpdatableByteArray(), sketch);
      }
    }
    // One that is larger than the default, one with exceptions beside its registers, and one that came from a union.
    for (HllSketch sketch : List.of(hll("text", 0, 50000, 13, TgtHllType.HLL_4), hll("text", 0, 3000000, 12, TgtHllType.HLL_4),
        unite(hll("text", 0, 9000, 10, TgtHllType.HLL_6)).getResult())) {
      line(to, "text", -1, sketch.toCompactByteArray(), sketch);
    }
  }

  /**
   * Two rolled-up rows as Druid's SQL exports them, and the answers once events have brought the values from 100 to
   * 40,000 for the advertiser a, and those from 30,000 to 60,000 for b.
   */
  static void history(PrintWriter rows, PrintWriter answers) {
    String row = "{\"advertiser\":\"%s\",\"count\":%d,\"users\":\"\\\"%s\\\"\",\"devices\":\"\\\"%s\\\"\"}%n";
    CompactSketch oldA = theta("text", 0, 300, THETA_SIZE, true), oldB = theta("text", 200, 450, THETA_SIZE, true);
    HllSketch devicesA = hll("long", 0, 3000, HLL_LG_SIZE, TgtHllType.HLL_4), devicesB = hll("long", 200, 450, HLL_LG_SIZE, TgtHllType.HLL_4);
    rows.printf(row, "a", 3000, base64(oldA.toByteArray()), base64(devicesA.toCompactByteArray()));
    rows.printf(row, "b", 250, base64(oldB.toByteArray()), base64(devicesB.toCompactByteArray()));
    CompactSketch a = unite(oldA, theta("text", 100, 40000, THETA_SIZE, true)), b = unite(oldB, theta("text", 30000, 60000, THETA_SIZE, true));
    double devices = unite(devicesA, devicesB, hll("long", 100, 60000, HLL_LG_SIZE, TgtHllType.HLL_4)).getEstimate();
    answers.printf("{\"a\":%s,\"b\":%s,\"either\":%s,\"both\":%s,\"only_a\":%s,\"devices\":%s}%n", a.getEstimate(), b.getEstimate(),
        unite(a, b).getEstimate(), SetOperation.builder().buildIntersection().intersect(a, b).getEstimate(),
        SetOperation.builder().buildANotB().aNotB(a, b).getEstimate(), devices);
  }

  public static void main(String[] arguments) throws Exception {
    try (var values = new PrintWriter("values.ndjson"); var forms = new PrintWriter("forms.ndjson");
        var rows = new PrintWriter("history.ndjson"); var answers = new PrintWriter("answers.json")) {
      values(values);
      forms(forms);
      history(rows, answers);
    }
  }
}
