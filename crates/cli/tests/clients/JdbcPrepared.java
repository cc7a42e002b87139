import java.net.URI;
import java.net.http.*;
import java.sql.*;
import java.util.Calendar;
import java.util.Objects;
import java.util.TimeZone;

/**
 * From a statement's fifth use on, the JDBC driver reads binary results by the types that it was told once. The arguments are
 * the JDBC and the HTTP address of a cluster with visits.ndjson.
 */
public class JdbcPrepared {
    static final int USES = 12;

    static void expect(Object wanted, PreparedStatement statement) throws SQLException {
        var rows = statement.executeQuery();
        rows.next();
        var got = rows.getObject(1) instanceof Number number ? (Object) number.doubleValue() : rows.getObject(1);
        if (!Objects.equals(wanted, got)) throw new AssertionError(statement + ": wanted " + wanted + ", got " + got);
    }

    static void widenBytes(String broker) throws Exception {
        var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        var table = broker + "/v1/tables/visits";
        var file = client.send(HttpRequest.newBuilder(URI.create(table)).build(), HttpResponse.BodyHandlers.ofString()).body();
        var wider = HttpRequest.BodyPublishers.ofString(file.replace("\"long\"", "\"double\""));
        var update = HttpRequest.newBuilder(URI.create(table + "?confirm=true")).PUT(wider).build();
        var reply = client.send(update, HttpResponse.BodyHandlers.ofString());
        if (reply.statusCode() != 200) throw new AssertionError(reply.body());
    }

    public static void main(String[] arguments) throws Exception {
        TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
        try (var connection = DriverManager.getConnection(arguments[0])) {
            var scaled = connection.prepareStatement("SELECT SUM(bytes) / COALESCE(?, 2) FROM visits WHERE bytes = 419");
            var sameDay = connection.prepareStatement("SELECT COUNT(*) FROM visits WHERE bytes = 116 AND CAST(__time AS DATE) = ?");
            var total = connection.prepareStatement("SELECT SUM(bytes) FROM visits WHERE bytes = 419");
            var day = new Date(java.time.Instant.parse("2024-03-08T00:00:00Z").toEpochMilli());
            for (int use = 0; use < USES; use++) {
                if (use % 3 == 0) scaled.setDouble(1, 0.5);
                else scaled.setNull(1, Types.DOUBLE);
                expect(use % 3 == 0 ? 838.0 : 209.5, scaled);
                sameDay.setDate(1, day, Calendar.getInstance(TimeZone.getTimeZone("UTC")));
                expect(1.0, sameDay);
                expect(419.0, total);
            }
            widenBytes(arguments[1]);
            // The driver recognises the refusal, and prepares the statement again.
            for (int use = 0; use < USES; use++) expect(419.0, total);
        }
    }
}
