"""Traces a made-up shop's last half hour with OpenTelemetry's SDK, and sends the spans to Kafka as the Collector's exporter
does: one OTLP request in Protobuf for each batch. It prints how many milliseconds each service was busy."""

import collections
import json
import random
import sys
import time

from kafka import KafkaProducer
from opentelemetry import trace
from opentelemetry.exporter.otlp.proto.common.trace_encoder import encode_spans
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

MILLI = 1_000_000
TRACES_IN_BATCH = 50
finished = InMemorySpanExporter()


def tracer(service):
    provider = TracerProvider(resource=Resource.create({"service.name": service}))
    provider.add_span_processor(SimpleSpanProcessor(finished))
    return provider.get_tracer("shop")


def main(servers="127.0.0.1:9092", count="5000"):
    rng, producer, busy = random.Random(1), KafkaProducer(bootstrap_servers=servers), collections.Counter()
    frontend, stock, first = tracer("frontend"), tracer("stock"), time.time_ns() - 1_800_000 * MILLI
    for number in range(int(count)):
        start, waited = first + number * 1_800_000 * MILLI // int(count), 1 + int(rng.expovariate(1 / 20))
        route, status = rng.choice(["/", "/cart", "/items/{id}"]), 500 if rng.random() < .02 else 200
        request = frontend.start_span(f"GET {route}", kind=trace.SpanKind.SERVER, start_time=start, attributes={
            "http.route": route, "http.response.status_code": status, "shop.flags": ["new-cart", "dark"], "shop.member": True})
        request.set_status(trace.StatusCode.ERROR if status == 500 else trace.StatusCode.OK)
        query = stock.start_span("SELECT items", trace.set_span_in_context(request), trace.SpanKind.CLIENT,
                                 {"db.system.name": "postgresql"}, start_time=start + MILLI)
        query.end(start + (1 + waited) * MILLI)
        request.end(start + (3 + waited) * MILLI)
        busy.update(frontend=3 + waited, stock=waited)
        if (number + 1) % TRACES_IN_BATCH == 0 or number + 1 == int(count):
            producer.send("otlp_spans", encode_spans(finished.get_finished_spans()).SerializeToString())
            finished.clear()
    producer.close()
    print(json.dumps(busy))


if __name__ == "__main__":
    main(*sys.argv[1:])
