import java.sql.*;
import java.time.*;
import java.util.*;

/** PostgreSQL's JDBC driver, unmodified, against a cluster with visits.ndjson. The argument is its URL. */
public class Jdbc {
    static List<String> column(ResultSet rows, String name) throws SQLException {
        var values = new ArrayList<String>();
        while (rows.next()) values.add(rows.getString(name));
        return values;
    }

    static void expect(Object wanted, Object got) {
        if (!wanted.equals(got)) throw new AssertionError("wanted " + wanted + ", got " + got);
    }

    public static void main(String[] arguments) throws Exception {
        try (var connection = DriverManager.getConnection(arguments[0])) {
            var about = connection.getMetaData();
            expect(true, column(about.getSchemas(), "TABLE_SCHEM").contains("druid"));
            expect(List.of("visits"), column(about.getTables(null, null, "%", new String[] {"TABLE"}), "TABLE_NAME"));
            expect(List.of(), column(about.getTables(null, "druid", "%", new String[] {"VIEW"}), "TABLE_NAME"));
            expect(List.of("timestamptz", "text", "text", "int8", "float8"),
                    column(about.getColumns(null, "druid", "visits", "%"), "TYPE_NAME"));
            expect(true, column(about.getCatalogs(), "TABLE_CAT").contains(connection.getCatalog()));
            expect("druid", connection.getSchema());
            expect(true, column(about.getTypeInfo(), "TYPE_NAME").containsAll(List.of("int8", "text", "timestamptz")));
            expect(true, column(about.getTablePrivileges(null, "druid", "visits"), "PRIVILEGE").contains("SELECT"));
            expect(63, about.getMaxTableNameLength());
            about.getSQLKeywords();
            for (var none : List.of(
                    about.getPrimaryKeys(null, "druid", "visits"), about.getImportedKeys(null, "druid", "visits"),
                    about.getExportedKeys(null, "druid", "visits"), about.getIndexInfo(null, "druid", "visits", false, true),
                    about.getBestRowIdentifier(null, "druid", "visits", 0, true), about.getUDTs(null, "druid", "no%", null),
                    about.getFunctions(null, "druid", "%"), about.getProcedures(null, "druid", "%"))) {
                expect(false, none.next());
            }
            expect(Connection.TRANSACTION_READ_COMMITTED, connection.getTransactionIsolation());
            expect(true, connection.isValid(0));

            var listed = connection.prepareStatement("SELECT bytes FROM visits WHERE bytes = ANY(?) ORDER BY 1");
            listed.setArray(1, connection.createArrayOf("int8", new Long[] {419L, 116L}));
            var found = listed.executeQuery();
            expect("int8", found.getMetaData().getColumnTypeName(1));
            expect(List.of("116", "419"), column(found, "bytes"));

            // From the fifth use on, the driver names the statement and asks for binary results.
            var first = Instant.parse("2024-03-08T01:00:00Z");
            var prepared = connection.prepareStatement(
                    "SELECT COUNT(*) + ?, MIN(DATE_TRUNC('day', __time)), 0.5, ? FROM visits WHERE __time > ? AND site <> ?");
            for (int i = 0; i < 10; i++) {
                prepared.setInt(1, i);
                prepared.setBoolean(2, true);
                prepared.setTimestamp(3, Timestamp.from(first));
                prepared.setString(4, "nowhere");
                var row = prepared.executeQuery();
                row.next();
                expect(List.of(40L + i, Instant.parse("2024-03-08T00:00:00Z"), 0.5, true),
                        List.of(row.getLong(1), row.getTimestamp(2).toInstant(), row.getDouble(3), row.getBoolean(4)));
            }

            connection.setAutoCommit(false);
            var statement = connection.createStatement();
            statement.setFetchSize(7);
            expect(40, column(statement.executeQuery("SELECT site FROM visits"), "site").size());
            connection.commit();

            // The driver enforces this by sending a request to cancel.
            statement.setQueryTimeout(1);
            try {
                statement.executeQuery("SELECT COUNT(a.bytes + h.bytes) FROM visits a, visits b, visits c, visits d,"
                        + " visits e, visits f, visits g, visits h");
                throw new AssertionError("not cancelled");
            } catch (SQLException error) {
                expect("ERROR: the query was cancelled", error.getMessage());
            }
        }
    }
}
