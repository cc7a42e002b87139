//! Made-up records in each format, with the tables that read them.

use apache_avro::{Schema, types::Value as Avro, writer::datum::GenericDatumWriter};
use baton_types::TableSpec;
use prost_reflect::{DynamicMessage, MessageDescriptor, prost::Message};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

const EVENTS: usize = 20_000;
const SPANS_IN_RECORD: usize = 100;
const NOW: u64 = 1_799_064_000_000;
const TRACES: &str = include_str!("../../../../examples/opentelemetry/traces.proto");

/// Each with how many values it has.
const STRINGS: [(&str, u32); 11] = [
    ("publisher", 2_000),
    ("site_domain", 20_000),
    ("advertiser", 500),
    ("campaign", 5_000),
    ("creative", 20_000),
    ("country", 50),
    ("region", 400),
    ("device_type", 4),
    ("os", 6),
    ("ad_format", 5),
    ("user_id", 1 << 30),
];
const LONGS: [(&str, u32); 6] = [
    ("bid_micros", 9_000_000),
    ("cost_micros", 900_000),
    ("latency_ms", 200),
    ("clicks", 2),
    ("width", 1_000),
    ("position", 8),
];

pub struct Workload {
    pub name: &'static str,
    pub spec: TableSpec,
    pub records: Vec<Vec<u8>>,
}

/// Low numbers are the commonest.
fn skewed(random: &mut StdRng, values: u32) -> u32 {
    f64::from(values).powf(random.random()) as u32
}

fn flat_event(random: &mut StdRng, number: usize) -> Value {
    let mut event = json!({"__time": NOW + number as u64 / 20});
    for (name, values) in STRINGS {
        event[name] = format!("{}-{}", &name[..2], skewed(random, values)).into();
    }
    for (name, values) in LONGS {
        event[name] = random.random_range(0..values).into();
    }
    event
}

fn flat_table(source: Value) -> TableSpec {
    let kinds = STRINGS.map(|it| (it.0, "string")).into_iter().chain(LONGS.map(|it| (it.0, "long")));
    let columns =
        [("__time", "timestamp")].into_iter().chain(kinds).map(|(name, kind)| json!({"name": name, "type": kind}));
    TableSpec::from_json(&json!({"name": "t", "columns": columns.collect::<Value>(), "source": source}).to_string())
        .unwrap()
}

fn flat_fields() -> impl Iterator<Item = (&'static str, bool)> {
    [("__time", false)].into_iter().chain(STRINGS.map(|it| (it.0, true))).chain(LONGS.map(|it| (it.0, false)))
}

pub fn message(text: &str, name: &str) -> MessageDescriptor {
    let file = protox::file::File::from_source("schema.proto", text).unwrap();
    let mut pool = prost_reflect::DescriptorPool::new();
    pool.add_file_descriptor_proto(file.file_descriptor_proto().clone()).unwrap();
    pool.get_message_by_name(name).unwrap()
}

fn protobuf(message: &MessageDescriptor, event: &Value) -> Vec<u8> {
    DynamicMessage::deserialize(message.clone(), event).unwrap().encode_to_vec()
}

fn bid_request(random: &mut StdRng, number: usize) -> Value {
    let mut text = |prefix: &str, values| format!("{prefix}{}", skewed(random, values));
    let (domain, user) = (text("site", 20_000) + ".example", text("u", 1 << 30));
    let impression = |id: usize| {
        json!({"id": id.to_string(), "tagid": format!("slot-{}", (number + id) % 300), "bidfloor": (number % 400) as f64 / 100.0,
               "bidfloorcur": "USD", "secure": 1, "banner": {"w": 300, "h": 250, "pos": id, "battr": [3, 8]}})
    };
    json!({"id": format!("{:032x}", number * 0x9e37_79b9), "ts": NOW + number as u64 / 20, "at": 1, "tmax": 120, "cur": ["USD"],
           "imp": (0..1 + number % 3).map(impression).collect::<Value>(),
           "site": {"id": text("s", 20_000), "domain": domain, "page": format!("https://{domain}/{}", text("story/", 1 << 20)),
                    "cat": ["IAB12", "IAB17"], "publisher": {"id": text("p", 2_000), "name": "A publisher"}},
           "device": {"ua": "Mozilla/5.0 (Linux; Android 15) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0 Mobile Safari/537.36",
                      "ip": text("192.0.2.", 255), "os": text("os", 6), "devicetype": 4,
                      "geo": {"country": text("C", 50), "region": text("R", 400), "lat": 48.1, "lon": 11.6}},
           "user": {"id": user}})
}

fn bid_table() -> TableSpec {
    let strings =
        "id site.domain site.publisher.id device.os device.geo.country device.geo.region user.id cur[0] imp.tagid";
    let strings = strings.split(' ').map(|path| (path, "string"));
    let numbers =
        [("imp.bidfloor", "double"), ("imp.secure", "boolean"), ("imp.banner.w", "long"), ("imp.banner.h", "long")];
    let columns = strings.chain(numbers).map(|(path, kind)| json!({"name": path, "type": kind, "from": path}));
    let columns: Value = columns.chain([json!({"name": "__time", "type": "timestamp", "from": "ts"})]).collect();
    TableSpec::from_json(&json!({"name": "t", "columns": columns, "source": {"explode": "imp"}}).to_string()).unwrap()
}

fn traces(random: &mut StdRng) -> Value {
    let pair = |key: &str, value: Value| json!({"key": key, "value": value});
    let span = |_| {
        let (route, start) =
            (format!("/items/{}", skewed(random, 100)), NOW * 1_000_000 + random.random_range(0..1 << 30));
        // Hex digits are Base64 too, which is how Protobuf's JSON writes bytes.
        json!({"traceId": format!("{:021x}A", random.random::<u64>()), "spanId": format!("{:010x}A", random.random::<u32>()),
               "name": format!("GET {route}"), "kind": 2, "status": {"code": 1},
               "startTimeUnixNano": start, "endTimeUnixNano": start + u64::from(skewed(random, 1 << 30)),
               "attributes": [pair("http.request.method", json!({"stringValue": "GET"})),
                              pair("http.route", json!({"stringValue": route})),
                              pair("http.response.status_code", json!({"intValue": 200})),
                              pair("server.address", json!({"stringValue": "shop.example"}))]})
    };
    let resource = json!({"attributes": [pair("service.name", json!({"stringValue": "frontend"}))]});
    let spans: Value = (0..SPANS_IN_RECORD).map(span).collect();
    json!({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": spans}]}]})
}

/// The table of examples/opentelemetry, but for its SQL.
fn spans_table() -> TableSpec {
    let mut file: Value = serde_json::from_str(include_str!("../../../../examples/opentelemetry/table.json")).unwrap();
    file["columns"].as_array_mut().unwrap().retain(|column| column["as"].is_null());
    file["source"].as_object_mut().unwrap().remove("schema_file");
    file["source"]["schema"] = TRACES.into();
    TableSpec::from_json(&file.to_string()).unwrap()
}

pub fn all() -> Vec<Workload> {
    let random = &mut StdRng::seed_from_u64(1);
    let flat: Vec<_> = (0..EVENTS).map(|number| flat_event(random, number)).collect();
    let fields =
        flat_fields().map(|(name, is_text)| json!({"name": name, "type": if is_text { "string" } else { "long" }}));
    let avro_text = json!({"type": "record", "name": "Event", "fields": fields.collect::<Value>()}).to_string();
    let avro_schema = Schema::parse_str(&avro_text).unwrap();
    let writer = GenericDatumWriter::builder(&avro_schema).build().unwrap();
    let avro = |event: &Value| {
        let value = |name| event[name].as_i64().map_or_else(|| event[name].as_str().unwrap().into(), Avro::Long);
        writer
            .write_value_to_vec(Avro::Record(flat_fields().map(|(name, _)| (name.into(), value(name))).collect()))
            .unwrap()
    };
    let field = |((name, is_text), number)| format!("{} {name} = {number};", if is_text { "string" } else { "int64" });
    let proto_text =
        format!(r#"syntax = "proto3"; message Event {{{}}}"#, flat_fields().zip(1..).map(field).collect::<String>());
    let (event, traces_data) = (message(&proto_text, "Event"), message(TRACES, "TracesData"));
    let source = |format: &str, schema: &str| json!({"kafka": "k", "format": format, "schema": schema});
    let text = |event: &Value| event.to_string().into_bytes();
    let workload = |name, spec, records| Workload { name, spec, records };
    vec![
        workload("flat JSON", flat_table(json!({})), flat.iter().map(text).collect()),
        workload("flat Avro", flat_table(source("avro", &avro_text)), flat.iter().map(avro).collect()),
        workload(
            "flat Protobuf",
            flat_table(source("protobuf", &proto_text)),
            flat.iter().map(|it| protobuf(&event, it)).collect(),
        ),
        workload("OpenRTB", bid_table(), (0..EVENTS / 2).map(|number| text(&bid_request(random, number))).collect()),
        workload(
            "OTLP",
            spans_table(),
            (0..EVENTS / SPANS_IN_RECORD).map(|_| protobuf(&traces_data, &traces(random))).collect(),
        ),
    ]
}
